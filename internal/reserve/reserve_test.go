package reserve

import (
	"errors"
	"syscall"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/vfs"
)

func TestWriteOnAFullVolumeTakesOnlyWhatItNeedsAndMayUse(t *testing.T) {
	const reserveBytes, writeBytes = 1 << 20, 256 << 10
	for _, test := range []struct {
		keptBytes, expectedSize int64
		expectedErr             error
	}{
		{0, reserveBytes - writeBytes - slackBytes, nil},
		{reserveBytes - 100, reserveBytes - 100, syscall.ENOSPC},
		{2 * reserveBytes, reserveBytes, syscall.ENOSPC},
	} {
		memory := vfs.NewMemory()
		reserve := New(memory, "/")
		_, resizeErr := reserve.ApproachSize(reserveBytes, 1<<30)
		file, err := memory.Create("/data")
		if err = errors.Join(err, resizeErr); err != nil {
			t.Fatal(err)
		}
		memory.SetCapacity(reserveBytes)
		err = reserve.RunWrite(writeBytes, test.keptBytes, func() error { return vfs.ExtendFile(file, 0, writeBytes) })
		info, statErr := memory.Stat(reserve.path)
		if statErr != nil || !errors.Is(err, test.expectedErr) || info.Size != test.expectedSize {
			t.Errorf("RunWrite returned %v and left %d bytes (%v), expected %+v", err, info.Size, statErr, test)
		}
	}
}

func TestReserveOccupiesBlocksOfARealVolume(t *testing.T) {
	checkReserveOccupiesBlocks(t, t.TempDir())
}

func TestSparseCopyOfTheReserveIsAllocatedAgain(t *testing.T) {
	directory := t.TempDir()
	file, err := vfs.OS().Create(New(vfs.OS(), directory).path)
	require.NoError(t, err)
	require.NoError(t, file.Truncate(1<<20), file.Close())
	checkReserveOccupiesBlocks(t, directory)
}

func checkReserveOccupiesBlocks(t *testing.T, directory string) {
	const reserveBytes = 1 << 20
	space, err := vfs.MeasureSpace(vfs.OS(), directory)
	if err != nil || space.FreeBytes > space.CapacityBytes {
		t.Fatalf("MeasureSpace returned %+v and %v", space, err)
	}
	reserve := New(vfs.OS(), directory)
	_, err = reserve.ApproachSize(reserveBytes, space.FreeBytes)
	var status syscall.Stat_t
	if err = errors.Join(err, syscall.Stat(reserve.path, &status)); err != nil || status.Blocks*512 < reserveBytes {
		t.Fatalf("the reserve has %d blocks of 512 bytes (%v), expected %d bytes", status.Blocks, err, reserveBytes)
	}
}
