package raftadapter

import (
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
)

// NewLogger returns a raft.Logger that keeps the levels of warnings and errors. Raft's informational messages, several
// for each election, go to the debug level.
func NewLogger(logger *slog.Logger) raft.Logger {
	return leveledLogger{&raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}, logger}
}

type leveledLogger struct {
	raft.Logger
	logger *slog.Logger
}

func (l leveledLogger) Warning(values ...any) {
	l.logger.Warn("Raft warning", "detail", fmt.Sprint(values...))
}
func (l leveledLogger) Error(values ...any) {
	l.logger.Error("Raft error", "detail", fmt.Sprint(values...))
}

func (l leveledLogger) Warningf(format string, values ...any) {
	l.Warning(fmt.Sprintf(format, values...))
}
func (l leveledLogger) Errorf(format string, values ...any) { l.Error(fmt.Sprintf(format, values...)) }
