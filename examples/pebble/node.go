package main

import (
	"context"
	"errors"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

// node is one host with its database.
type node struct {
	host     *termraft.Host
	database *pebblestore.Database
	shards   []shard
}

type shard struct {
	group *termraft.Group
	store *pebblestore.Store
}

// startNode starts groupCount groups on all of config.Peers. The database is a sibling of the data directory.
func startNode(config termraft.Config, databaseFS pebblevfs.FS, groupCount int) (n *node, err error) {
	n = &node{}
	n.database, err = pebblestore.Open(config.DataDir+"-pebble", pebblestore.Options{
		Apply: applyCommand, Configure: func(options *pebble.Options) { options.FS = databaseFS },
	})
	if err != nil {
		return nil, err
	}
	if n.host, err = termraft.Open(config); err != nil {
		return nil, errors.Join(err, n.database.Close())
	}
	for index := range termraft.GroupID(groupCount) {
		state := n.database.NewStore(index + 1)
		groupConfig := state.NewGroupConfig()
		groupConfig.InitialVoters = slices.Sorted(maps.Keys(config.Peers))
		group, err := n.host.StartGroup(groupConfig)
		if err != nil {
			return nil, errors.Join(err, n.Close())
		}
		n.shards = append(n.shards, shard{group: group, store: state})
	}
	return n, nil
}

// Close closes the database only once the host has stopped using it.
func (n *node) Close() error {
	if err := n.host.Close(); err != nil {
		return err
	}
	return n.database.Close()
}

func (n *node) getShard(key string) shard {
	return n.shards[crc32.ChecksumIEEE([]byte(key))%uint32(len(n.shards))]
}

func (n *node) readValue(ctx context.Context, key string) ([]byte, error) {
	owner := n.getShard(key)
	if err := owner.group.ReadBarrier(ctx); err != nil {
		return nil, err
	}
	return owner.store.Get([]byte(key))
}
