package main

import (
	"cmp"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft/internal/fleet/node"
	"github.com/lorimer-scheduling/termraft/internal/fleet/release"
	"github.com/lorimer-scheduling/termraft/internal/testkit/volume"
)

// volumeFS gives Pebble's files the timing of the host's volume, and its slow_disk faults.
type volumeFS struct {
	vfs.FS
	device    *volume.Volume
	delaySync func()
}

func newVolumeFS(inner vfs.FS, options node.DatabaseOptions) vfs.FS {
	return &volumeFS{cmp.Or(inner, vfs.Default), cmp.Or(options.Volume, volume.New(volume.Config{})), options.DelaySync}
}

func (v *volumeFS) Unwrap() vfs.FS { return v.FS }

func (v *volumeFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return v.wrapFile(v.FS.Create(name, category))
}

func (v *volumeFS) ReuseForWrite(oldName, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return v.wrapFile(v.FS.ReuseForWrite(oldName, name, category))
}

func (v *volumeFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return v.wrapFile(v.FS.OpenReadWrite(name, category, options...))
}

func (v *volumeFS) OpenDir(name string) (vfs.File, error) {
	inner, err := v.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return volumeDirectory{inner, v}, nil
}

func (v *volumeFS) wrapFile(inner vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &volumeFile{File: inner, fs: v, blocks: v.device.NewFile()}, nil
}

type volumeDirectory struct {
	vfs.File
	fs *volumeFS
}

func (d volumeDirectory) Sync() error {
	d.fs.delaySync()
	return d.fs.device.SyncDirectory(d.File.Sync)
}

type volumeFile struct {
	vfs.File
	fs     *volumeFS
	blocks *volume.File
	offset atomic.Int64 // of the next Write
}

func (f *volumeFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	f.blocks.RecordWrite(f.offset.Add(int64(count))-int64(count), count)
	return count, err
}

func (f *volumeFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(data, offset)
	f.blocks.RecordWrite(offset, count)
	return count, err
}

func (f *volumeFile) Sync() error {
	f.fs.delaySync()
	return f.blocks.Sync(f.File.Sync)
}

func (f *volumeFile) SyncData() error {
	f.fs.delaySync()
	if release.ReleasesProcessorInTableSyncs {
		return f.blocks.SyncWithoutProcessor(f.File.SyncData)
	}
	return f.blocks.Sync(f.File.SyncData)
}

func (f *volumeFile) Close() error {
	f.blocks.Close()
	return f.File.Close()
}
