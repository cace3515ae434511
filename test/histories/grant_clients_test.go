package histories

import (
	"context"
	"errors"
	"io"
	"math"
	"time"

	"github.com/tinmoor/coset"
)

const recipientName = "recipient"

// grantAndRevoke gives the recipient the newest pair for a few seconds, unless it has had that pair.
func (c *libraryClient) grantAndRevoke(ctx context.Context) {
	p := c.selectPair(c.random, false)
	// Only this client writes grantTimes.
	if p.grantTimes.createCall != math.MaxInt64 {
		return
	}
	c.markTime(&p.grantTimes.createCall)
	id, err := c.CreateGrant(ctx, coset.Grant{
		Bucket: p.bucket, Prefix: p.prefix, Recipient: recipientName, Actions: coset.GrantRead | coset.GrantWrite, ExpiresAt: time.Now().Add(24 * time.Hour),
	})
	if c.classifyError(err) != succeeded {
		return
	}
	c.markTime(&p.grantTimes.createReturn)
	time.Sleep(time.Duration(c.random.Int64N(int64(5 * time.Second))))
	c.markTime(&p.grantTimes.revokeCall)
	if c.classifyError(c.RevokeGrant(ctx, p.bucket, id)) == succeeded {
		c.markTime(&p.grantTimes.revokeReturn)
	}
}

// runRecipientOperation is for a client whose certificate names none of the buckets.
func (c *libraryClient) runRecipientOperation(ctx context.Context) {
	isRead := c.random.IntN(3) > 0
	p, o := c.selectPair(c.random, isRead), &operation{action: readObject, keyIndex: c.random.IntN(2), variant: "recipient"}
	var err error
	result := c.runOperation(p, o, func() outcome {
		if isRead {
			err = c.readCurrentVersion(ctx, p, o)
		} else {
			err = c.putObject(ctx, p, o)
		}
		if errors.Is(err, coset.ErrPermission) {
			return denied
		}
		return c.classifyError(err)
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch times := p.grantTimes; {
	case result == refused || result == unknown:
	case result == denied && o.callTime > times.createReturn && o.returnTime < times.revokeCall:
		c.t.Errorf("%s under %s was denied while its grant was in force (%+v): %v", o, p.prefix, times, err)
	case result != denied && (o.returnTime < times.createCall || o.callTime > times.revokeReturn):
		c.t.Errorf("%s under %s was answered without a grant (%+v)", o, p.prefix, times)
	}
}

func (c *libraryClient) readCurrentVersion(ctx context.Context, p *pair, o *operation) error {
	reader, err := c.Get(ctx, p.bucket, p.getKey(o.keyIndex))
	if err != nil {
		return err
	}
	defer reader.Close()
	o.entry = newEntry(reader.GetInfo())
	data, err := io.ReadAll(reader)
	c.checkBytes(p, o.entry.size, 0, data)
	return err
}
