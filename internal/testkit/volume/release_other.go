//go:build !(linux && (amd64 || arm64) && !go1.27)

package volume

var blockThreadWithoutProcessor = blockThread
