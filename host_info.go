package termraft

import (
	"time"
)

// HostInfo is the part of a host's configuration that monitoring needs.
type HostInfo struct {
	ClusterID       string
	ElectionTimeout time.Duration
	AppVersion      uint64
	// Peers is a copy of the address book, with the addresses that the host has been given or has learned.
	Peers map[HostID]string
}

// Info returns the host's current settings.
func (h *Host) Info() HostInfo {
	info := HostInfo{
		ClusterID: h.config.ClusterID, ElectionTimeout: h.config.ElectionTimeout, AppVersion: h.config.AppVersion,
		Peers: make(map[HostID]string),
	}
	for id, address := range h.registry.GetAddressBook() {
		info.Peers[HostID(id)] = address
	}
	return info
}
