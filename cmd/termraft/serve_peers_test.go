package main

import (
	"strings"
	"testing"
)

func TestEmptyPeersIsRefused(t *testing.T) {
	flags := serveFlags{hostID: 1, listenAddress: "127.0.0.1:0"}
	if _, err := flags.parsePeers(); err == nil || !strings.Contains(err.Error(), "--peers is empty") {
		t.Fatalf("parsePeers returned %v, expected a refusal of the empty list", err)
	}
}
