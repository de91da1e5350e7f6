package metrics

import (
	"crypto/tls"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis/diagnosistest"
	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

func newTLSConfig(t *testing.T, validity time.Duration) *tls.Config {
	authority, err := certs.NewAuthority("test", 0)
	require.NoError(t, err)
	keyPair, err := authority.IssueHost(1, certs.Options{Validity: validity})
	require.NoError(t, err)
	config, err := authority.NewTLSConfig(keyPair)
	require.NoError(t, err)
	return config
}

func TestCertificateMetricsFollowExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, err := memnet.New().Listen("host1.invalid:1")
		require.NoError(t, err)
		config := termraft.Config{ClusterID: "test", Listener: listener, TLS: newTLSConfig(t, time.Minute)}
		now := time.Now()
		host := diagnosistest.StartSingleHost(t, config, 1)
		for _, unusable := range []float64{0, 1} {
			expectValues(t, host, map[string]float64{
				"certificate_expiry_timestamp_seconds": float64(now.Add(time.Minute).Unix()),
				"certificate_authority_expiry_timestamp_seconds": float64(
					now.Add(certs.DefaultAuthorityValidity).Unix()),
				"certificate_unusable": unusable,
			})
			time.Sleep(75 * time.Second)
		}
	})
}

func TestHostWithoutTLSExportsNoCertificateMetric(t *testing.T) {
	host := diagnosistest.StartSingleHost(t, termraft.Config{ClusterID: "test"}, 1)
	for name := range scrapeHost(t, host, Options{}) {
		if strings.Contains(name, "certificate") {
			t.Errorf("metric %s is exported", name)
		}
	}
}
