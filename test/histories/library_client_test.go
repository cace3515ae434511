package histories

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tinmoor/coset"
)

const (
	// clientMemoryLimit makes a stream of streamSize bytes use extents.
	clientMemoryLimit = 4 << 20
	streamSize        = 1_500_000
	maxSmallSize      = 20_000
	tagName           = "label"
)

// libraryClient is one sequential client with the admin grant.
type libraryClient struct {
	*record
	*coset.Client
	random *rand.Rand
}

func newEntry(info coset.ObjectInfo) entry {
	if info.DeleteMarker {
		info.Size = markerSize
	}
	return entry{id: info.Version, size: info.Size, hasHold: info.Lock.HasLegalHold}
}

func (r *record) selectConditions(random *rand.Rand, p *pair, o *operation) {
	switch random.IntN(8) {
	case 0:
		o.ifMatch = r.selectVersion(random, p, o.keyIndex, 2)
	case 1:
		o.ifNoneMatch = true
	}
}

func (o *operation) getConditions() coset.Conditions {
	return coset.Conditions{IfMatch: o.ifMatch, IfNoneMatch: o.ifNoneMatch}
}

func (c *libraryClient) runRandomOperation(ctx context.Context) {
	percent := c.random.IntN(100)
	p, o := c.selectPair(c.random, percent < 35), &operation{keyIndex: c.random.IntN(2), variant: "library"}
	if c.random.IntN(12) == 0 {
		// A cancellation near the commit leaves the outcome unknown.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Duration(c.random.Int64N(int64(100*time.Millisecond))))
		defer cancel()
	}
	switch {
	case percent < 20:
		if p.bucket != plainBucket && c.random.IntN(3) == 0 {
			o.version = c.selectVersion(c.random, p, o.keyIndex, 10)
		}
		c.readObject(ctx, p, o, nil)
	case percent < 35:
		c.listPair(ctx, p, p.bucket != plainBucket && c.random.IntN(2) == 0)
	case percent < 60:
		c.selectConditions(c.random, p, o)
		o.variant = []string{"small", "small", "small", "small", "small", "multipart", "multipart", "stream"}[c.random.IntN(8)]
		c.runOperation(p, o, func() outcome { return c.classifyError(c.putObject(ctx, p, o)) })
	case percent < 74:
		c.copyOtherKey(ctx, p, o)
	default:
		c.changeEntry(ctx, p, o)
	}
}

func (c *libraryClient) putObject(ctx context.Context, p *pair, o *operation) (err error) {
	baseSize := c.random.IntN(maxSmallSize)
	if o.variant == "stream" {
		baseSize = streamSize
	}
	o.action, o.entry.size = putObject, c.selectSize(p, baseSize)
	data, key := p.makeContents(o.entry.size), p.getKey(o.keyIndex)
	var info coset.ObjectInfo
	switch o.variant {
	case "multipart":
		info, err = c.putParts(ctx, p.bucket, key, o.getConditions(), data[:len(data)/3], data[len(data)/3:])
	case "stream":
		info, err = c.Put(ctx, p.bucket, key, io.MultiReader(bytes.NewReader(data)), coset.PutOptions{Conditions: o.getConditions()})
	default:
		info, err = c.Put(ctx, p.bucket, key, bytes.NewReader(data), coset.PutOptions{Conditions: o.getConditions()})
	}
	o.entry.id = info.Version
	return err
}

func (c *libraryClient) putParts(ctx context.Context, bucket, key string, conditions coset.Conditions, contents ...[]byte) (coset.ObjectInfo, error) {
	upload, err := c.CreateUpload(ctx, bucket, key, nil)
	parts := make([]coset.PartInfo, len(contents))
	for index := 0; index < len(parts) && err == nil; index++ {
		parts[index], err = c.PutPart(ctx, upload, index+1, bytes.NewReader(contents[index]), coset.PartOptions{})
	}
	if err != nil {
		// No outcome of these steps changes the key.
		c.classifyError(err)
		return coset.ObjectInfo{}, coset.ErrUnavailable
	}
	return c.CompleteUpload(ctx, upload, parts, coset.CompleteOptions{Conditions: conditions})
}

// readObject records the lookup, the bytes and the tags of a version. It then calls use, unless that is nil or the read has failed.
func (c *libraryClient) readObject(ctx context.Context, p *pair, o *operation, use func(*coset.Object)) outcome {
	var object *coset.Object
	o.action, o.hasAttributes = readObject, true
	result := c.runOperation(p, o, func() outcome {
		var err error
		if object, err = c.OpenVersion(ctx, p.bucket, p.getKey(o.keyIndex), coset.LookupOptions{Version: o.version}); err != nil {
			return c.classifyError(err)
		}
		return c.readOpenObject(ctx, p, o, object)
	})
	if object != nil {
		defer object.Close()
	}
	if result == succeeded && use != nil {
		use(object)
	}
	return result
}

func (c *libraryClient) readOpenObject(ctx context.Context, p *pair, o *operation, object *coset.Object) outcome {
	size := object.GetInfo().Size
	data, err := io.ReadAll(io.NewSectionReader(object, 0, size))
	if c.checkBytes(p, size, 0, data); err == nil {
		assert.Len(c.t, data, int(size))
		var tags coset.Tags
		tags, err = object.ReadTags(ctx)
		o.entry = newEntry(object.GetInfo())
		o.entry.tag = tags[tagName]
	}
	if c.classifyError(err) != succeeded {
		// A purge ends an open read.
		return refused
	}
	return succeeded
}

func (c *libraryClient) listPair(ctx context.Context, p *pair, includesVersions bool) (*operation, outcome) {
	o, options := &operation{action: listKeys, variant: "library"}, coset.ListOptions{Prefix: p.prefix}
	addEntry := func(info coset.ObjectInfo) {
		if info.Key == p.prefix {
			return // A mount keeps an emptied directory with this key.
		}
		keyIndex := strings.TrimPrefix(info.Key, p.prefix)[0] - '0'
		o.listed[keyIndex] = append(o.listed[keyIndex], newEntry(info))
	}
	return o, c.runOperation(p, o, func() outcome {
		if !includesVersions {
			page, err := c.List(ctx, p.bucket, options)
			for _, info := range page.Objects {
				addEntry(info)
			}
			return c.classifyError(err)
		}
		o.action = listVersions
		page, err := c.ListVersions(ctx, p.bucket, coset.ListVersionsOptions{ListOptions: options})
		for _, version := range page.Versions {
			if !version.Alias {
				addEntry(version.ObjectInfo)
			}
		}
		return c.classifyError(err)
	})
}

func (c *libraryClient) copyOtherKey(ctx context.Context, p *pair, o *operation) {
	read := &operation{keyIndex: 1 - o.keyIndex, variant: "library"}
	c.readObject(ctx, p, read, func(source *coset.Object) {
		c.selectConditions(c.random, p, o)
		o.action, o.version, o.entry = []action{copyObject, moveObject}[c.random.IntN(2)], read.entry.id, entry{size: read.entry.size, tag: read.entry.tag}
		c.runOperation(p, o, func() outcome {
			// Only a move that shares its segments is atomic.
			options := coset.CopyOptions{Conditions: o.getConditions(), Move: o.action == moveObject, ShareOnly: true}
			info, err := c.Copy(ctx, source, p.bucket, p.getKey(o.keyIndex), options)
			o.entry.id = info.Version
			return c.classifyError(err)
		})
	})
}

// changeEntry runs a change that writes no contents.
func (c *libraryClient) changeEntry(ctx context.Context, p *pair, o *operation) {
	actions := map[string][]action{
		plainBucket:     {setTag, setTag, setTag, deleteKey, deleteKey, deleteKey, purgeKey},
		versionedBucket: {setTag, setTag, deleteKey, deleteKey, undelete, undelete, undelete, purgeKey},
		lockedBucket:    {setTag, deleteKey, setHold, setHold, setHold, deleteVersion, deleteVersion, deleteVersion},
	}[p.bucket]
	if o.action = actions[c.random.IntN(len(actions))]; o.action == undelete || o.action == setHold || o.action == deleteVersion {
		o.version = c.selectVersion(c.random, p, o.keyIndex, 4)
	}
	key := p.getKey(o.keyIndex)
	c.runOperation(p, o, func() outcome {
		var err error
		switch o.action {
		case setTag:
			o.entry.tag = fmt.Sprint(o.callTime)
			_, err = c.PutTags(ctx, p.bucket, key, o.version, coset.Tags{tagName: o.entry.tag})
		case setHold:
			o.entry.hasHold = c.random.IntN(4) > 0
			_, err = c.SetLock(ctx, p.bucket, key, coset.LockChange{Version: o.version, HasLegalHold: &o.entry.hasHold})
		case undelete:
			_, err = c.Undelete(ctx, p.bucket, key, o.version, coset.Conditions{})
		case purgeKey:
			return c.purgeKey(ctx, p.bucket, key)
		default:
			var results []error
			if results, err = c.DeleteObjects(ctx, p.bucket, []coset.Deletion{{Key: key, Version: o.version}}); err == nil {
				err = results[0]
			}
		}
		return c.classifyError(err)
	})
}

// purgeKey returns unknown for a purge that is not confirmed, because that may have removed the key.
func (c *libraryClient) purgeKey(ctx context.Context, bucket, key string) outcome {
	if _, err := c.Purge(ctx, bucket, key, coset.PurgeOptions{}); err == nil || errors.Is(err, coset.ErrNotFound) {
		return c.classifyError(err)
	}
	return unknown
}
