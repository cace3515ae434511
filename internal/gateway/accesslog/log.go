// Package accesslog writes the gateway's access log: one JSON record per request, which names the access key.
package accesslog

import (
	"context"
	"log/slog"
	"time"
)

const accessMessage = "access"

// Record describes a request. Like every log, it has no header and no query but a prefix and a copy's source.
type Record struct {
	RequestID, AccessKey, Address, Operation string
	Bucket, Key, Prefix, CopySource          string
	// Person is set for temporary keys.
	Person                      string
	DeletedKeys                 []string
	Status                      int
	RequestBytes, ResponseBytes int64
}

// Log is an access log. The zero value discards every record.
type Log struct {
	// Records receives one record per finished request.
	Records *slog.Logger
	// File is the file behind Records, which then also holds the running requests. If it is nil, Starts receives them.
	File   *File
	Starts *slog.Logger
}

// RecordStart records a request before it can read or change anything.
func (l Log) RecordStart(ctx context.Context, record Record) {
	if l.File != nil {
		l.File.saveProvisionalRecord(ctx, record.RequestID, append(record.listAttributes(0), slog.String("error", "OutcomeUnknown")))
	} else if l.Records != nil {
		l.Starts.LogAttrs(ctx, slog.LevelInfo, "request started", record.listAttributes(0)...)
	}
}

// RecordEnd writes the record of a finished request. errorCode is empty after a success.
func (l Log) RecordEnd(ctx context.Context, record Record, errorCode string, duration time.Duration) {
	if l.Records == nil {
		return
	}
	attributes := record.listAttributes(duration)
	if errorCode != "" {
		attributes = append(attributes, slog.String("error", errorCode))
	}
	l.Records.LogAttrs(ctx, slog.LevelInfo, accessMessage, attributes...)
	if l.File != nil {
		l.File.removeProvisionalRecord(record.RequestID)
	}
}

func (r Record) listAttributes(duration time.Duration) []slog.Attr {
	attributes := []slog.Attr{
		slog.String("access_key", r.AccessKey), slog.String("address", r.Address), slog.String("operation", r.Operation),
		slog.String("bucket", r.Bucket), slog.String("key", r.Key), slog.Int("status", r.Status),
		slog.Int64("request_bytes", r.RequestBytes), slog.Int64("response_bytes", r.ResponseBytes),
		slog.Float64("seconds", duration.Seconds()), slog.String("request_id", r.RequestID),
	}
	for name, value := range map[string]string{"person": r.Person, "prefix": r.Prefix, "copy_source": r.CopySource} {
		if value != "" {
			attributes = append(attributes, slog.String(name, value))
		}
	}
	if len(r.DeletedKeys) > 0 {
		attributes = append(attributes, slog.Any("deleted_keys", r.DeletedKeys))
	}
	return attributes
}
