package certs_test

import (
	"io"
	"log"
	"os"
	"testing"
	"testing/synctest"

	"github.com/lorimer-scheduling/termraft/certs"
)

// The log's output is a pipe that nothing reads.
func TestBlockedLogHandlerDoesNotBlockAHandshake(t *testing.T) {
	directory, _ := writeCluster(t)
	config := loadConfig(directory, "host")
	checkError(os.Remove(certs.LocateFiles(directory, "host").Key))
	defer log.SetOutput(log.Writer())
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		defer func() { _ = reader.Close() }()
		log.SetOutput(writer)
		if _, err := config.GetCertificate(nil); err != nil {
			t.Errorf("GetCertificate returned %v, expected the previous certificate", err)
		}
	})
}
