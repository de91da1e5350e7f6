// Package browsertest tests the status page in Chromium, which must be on PATH. It is a module of its own, so that the
// library's tests need only Go.
package browsertest
