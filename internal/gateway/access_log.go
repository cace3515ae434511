package gateway

import (
	"log/slog"
	"time"
)

// logAccess writes one record of the access log. Like every log, it has no header and no query but a prefix and a copy's source.
func (g *Gateway) logAccess(r *request, err error, duration time.Duration) {
	if g.options.AccessLog == nil {
		return
	}
	attributes := []slog.Attr{
		slog.String("access_key", r.accessKey), slog.String("address", r.RemoteAddr), slog.String("operation", r.operation),
		slog.String("bucket", r.bucket), slog.String("key", r.key), slog.Int("status", r.status),
		slog.Int64("request_bytes", r.ContentLength), slog.Int64("response_bytes", r.sentBytes),
		slog.Float64("seconds", duration.Seconds()), slog.String("request_id", r.id),
	}
	for name, value := range map[string]string{"prefix": r.query.Get("prefix"), "copy_source": r.Header.Get("X-Amz-Copy-Source")} {
		if value != "" {
			attributes = append(attributes, slog.String(name, value))
		}
	}
	if len(r.deletedKeys) > 0 {
		attributes = append(attributes, slog.Any("deleted_keys", r.deletedKeys))
	}
	if err != nil {
		attributes = append(attributes, slog.String("error", convertError(err).Code.Name))
	}
	g.options.AccessLog.LogAttrs(r.Context(), slog.LevelInfo, "access", attributes...)
}
