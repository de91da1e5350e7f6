package node

import (
	"errors"
	"os"
	"runtime/pprof"
)

// profile writes a CPU profile from start to stop, and a heap profile at stop.
type profile struct {
	prefix  string
	cpuFile *os.File
}

func (p *profile) start(prefix string) (err error) {
	if prefix == "" {
		return nil
	}
	p.prefix = prefix
	if p.cpuFile, err = os.Create(prefix + ".cpu.prof"); err != nil {
		return err
	}
	return pprof.StartCPUProfile(p.cpuFile)
}

func (p *profile) stop() error {
	if p.cpuFile == nil {
		return nil
	}
	pprof.StopCPUProfile()
	closeError := p.cpuFile.Close()
	p.cpuFile = nil
	heapFile, err := os.Create(p.prefix + ".heap.prof")
	if err != nil {
		return err
	}
	return errors.Join(closeError, pprof.WriteHeapProfile(heapFile), heapFile.Close())
}
