package gateway

import (
	"log/slog"
	"time"
)

const accessMessage = "access"

// logStart records a request before it can read or change anything.
func (g *Gateway) logStart(r *request) {
	if g.options.AccessLogFile != nil {
		g.options.AccessLogFile.saveProvisionalRecord(r.Context(), r.id, append(r.listAccessAttributes(0), slog.String("error", "OutcomeUnknown")))
	} else if g.options.AccessLog != nil {
		g.options.Logger.LogAttrs(r.Context(), slog.LevelInfo, "request started", r.listAccessAttributes(0)...)
	}
}

// logAccess writes one record of the access log.
func (g *Gateway) logAccess(r *request, err error, duration time.Duration) {
	if g.options.AccessLog == nil {
		return
	}
	attributes := r.listAccessAttributes(duration)
	if err != nil {
		attributes = append(attributes, slog.String("error", convertError(err).Code.Name))
	}
	g.options.AccessLog.LogAttrs(r.Context(), slog.LevelInfo, accessMessage, attributes...)
	if g.options.AccessLogFile != nil {
		g.options.AccessLogFile.removeProvisionalRecord(r.id)
	}
}

// listAccessAttributes, like every log, has no header and no query but a prefix and a copy's source.
func (r *request) listAccessAttributes(duration time.Duration) []slog.Attr {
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
	return attributes
}
