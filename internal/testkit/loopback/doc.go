// Package loopback reserves addresses for hosts that start later, or restart.
package loopback
