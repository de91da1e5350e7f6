package termraft_test

import (
	"net/http"
	"testing"
)

func TestAdminCallsNoHostUnknownWithoutTheCatalog(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		expectStatusCode := func(timeout string, expected int) {
			for _, target := range []string{"/api/vacate-host?host=9", "/api/remove-member?groups=all&host=9"} {
				response := sendAdminRequest(c.hosts[1], http.MethodPost, target+"&timeout="+timeout)
				expectEqual(c.T, "the status code of "+target+" with timeout "+timeout, response.Code, expected)
			}
		}
		expectStatusCode("1m", http.StatusNotFound)
		c.stopHosts(2, 3)
		expectStatusCode("10ms", http.StatusServiceUnavailable) // the request's timeout ends the lookup
		expectStatusCode("1m", http.StatusServiceUnavailable)   // the lookup's own timeout ends it
	})
}
