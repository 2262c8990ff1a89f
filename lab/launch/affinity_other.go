//go:build !linux

package launch

import (
	"context"
	"errors"
)

var errNoAffinity = errors.New("processes can be confined to cores only on Linux")

// OwnCores fails, as it needs Linux.
func OwnCores() ([]int, error) { return nil, errNoAffinity }

// CoresOf fails, as it needs Linux.
func CoresOf(int) ([]int, error) { return nil, errNoAffinity }

// Pin fails, as it needs Linux.
func Pin(int, []int) error { return errNoAffinity }

// Ration does nothing, as it needs Linux.
func Ration(context.Context, *Process, func() float64) {}

func pinThread(int, []int) error { return errNoAffinity }
