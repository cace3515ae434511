package transfer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/errcode"
)

func TestAdmissionQueuesRefusesAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admission := NewAdmission(AdmissionSlotCount, admissionLease/3)
		acquire := func() func() {
			release, err := admission.Acquire(t.Context())
			require.NoError(t, err)
			return release
		}
		var releases []func()
		for range AdmissionSlotCount {
			releases = append(releases, acquire())
		}
		_, err := admission.Acquire(t.Context())
		require.ErrorIs(t, err, errcode.ErrOverloaded)

		time.AfterFunc(time.Millisecond, releases[0])
		releases[0] = acquire()

		time.Sleep(2 * admissionLease)
		require.Empty(t, admission.slots, "every lease has expired")
		acquire()
		releases[1]()
		require.Len(t, admission.slots, 1, "a release after the lease frees no other slot")
	})
}
