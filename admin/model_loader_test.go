package admin

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

func TestSurveysOfLargeClusterAreReusedUntilAChange(t *testing.T) {
	for hostCount, expectedCount := range map[int]int{99: 100, 100: 20, 1000: 2} {
		synctest.Test(t, func(t *testing.T) {
			var loader modelLoader
			surveyCount := 0
			loadModel := func() {
				_, err := loader.loadModel(func() (*clusterModel, error) {
					surveyCount++
					return &clusterModel{summary: Overview{HostCount: hostCount}}, nil
				})
				require.NoError(t, err)
			}
			for range 100 {
				time.Sleep(time.Second + time.Millisecond)
				loadModel()
			}
			loader.expireModel()
			loadModel()
			if surveyCount != expectedCount+1 {
				t.Errorf("%d hosts had %d surveys, expected %d and one after the change", hostCount, surveyCount, expectedCount)
			}
		})
	}
}
