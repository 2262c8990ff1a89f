//go:build !linux

package main

import (
	"context"
	"time"
)

func fitCores(context.Context) {}

func cpuClock() func() time.Duration { return nil }

func threadTimes() (ran, waited time.Duration) { return 0, 0 }

func coreTimes() (idle, all time.Duration) { return 0, 0 }
