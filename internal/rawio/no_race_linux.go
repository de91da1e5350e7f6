//go:build !race

package rawio

func annotateWrite([]byte) {}

func annotateRead([]byte) {}
