package laterequest

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/errcode"
)

func TestOnlyLoopbackIsServedWithoutAProbe(t *testing.T) {
	for host, expected := range map[string]errcode.Code{
		"127.0.0.1": errcode.OK, "::1": errcode.OK, "0.0.0.0": errcode.Config, "::": errcode.Config, "192.0.2.1": errcode.Config,
	} {
		address := &net.TCPAddr{IP: net.ParseIP(host), Port: 9000}
		require.Equal(t, expected, errcode.GetCode(checkListenAddress(address, false)), host)
		require.NoError(t, checkListenAddress(address, true), host)
	}
}

func TestGetLimitTimes(t *testing.T) {
	arrivedAt := time.Now()
	for _, test := range []struct {
		signatureAge              time.Duration
		isPresigned               bool
		unchangedAge, unpurgedAge time.Duration
	}{
		{-time.Minute, false, 0, 0},
		{time.Second, false, 0, time.Second},
		{time.Minute, false, 59 * time.Second, time.Minute},
		{time.Minute, true, 0, time.Minute},
	} {
		unchangedSince, unpurgedSince := GetLimitTimes(arrivedAt, arrivedAt.Round(0).Add(-test.signatureAge), test.isPresigned)
		require.Equal(t, arrivedAt.Add(-test.unchangedAge), unchangedSince, "%+v", test)
		require.Equal(t, arrivedAt.Add(-test.unpurgedAge), unpurgedSince, "%+v", test)
	}
}
