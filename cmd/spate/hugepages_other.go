//go:build !linux

package main

import "errors"

func mapHeap(_, _ int64) []uintptr { return nil }

func populatePages(uintptr, int) error { return errors.ErrUnsupported }

func collapseExecutable() {}
