module github.com/lorimer-scheduling/termraft/admin/browsertest

go 1.26.0

require (
	github.com/chromedp/chromedp v0.24.0
	github.com/lorimer-scheduling/termraft v0.0.0
)

require (
	github.com/anishathalye/porcupine v1.3.1 // indirect
	github.com/chromedp/cdproto v0.160.1 // indirect
	github.com/go-json-experiment/json v0.0.0-20260213210345-44df1a37e875 // indirect
	golang.org/x/sync v0.25.0 // indirect
	golang.org/x/sys v0.50.0 // indirect
)

replace github.com/lorimer-scheduling/termraft => ../..
