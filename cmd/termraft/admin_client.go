package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/admin"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/input"
)

const (
	// adminPath is where `termraft serve` mounts package admin.
	adminPath = "/admin"
	// responseTimeout bounds a request, beyond the time that the host was told to wait.
	responseTimeout   = 10 * time.Second
	pollInterval      = 200 * time.Millisecond
	maxErrorBodyBytes = 4096
)

// adminFlags are the flags of every command that calls running hosts.
type adminFlags struct {
	outputFlags
	addresses []string
	tlsFiles  certs.Files
	timeout   time.Duration
}

func (f *adminFlags) addTo(command *cobra.Command, defaultTimeout time.Duration) {
	f.outputFlags.addTo(command)
	flags := command.PersistentFlags()
	addresses := input.SplitList(cmp.Or(os.Getenv("TERMRAFT_ADDRESS"), "127.0.0.1:7101"))
	flags.VarP(newStringListValue(&f.addresses, addresses...), "address", "a",
		"HTTP `HOST:PORT` of a host, or the URL of an admin handler; $TERMRAFT_ADDRESS")
	flags.StringVar(&f.tlsFiles.CA, "tls-ca", os.Getenv("TERMRAFT_TLS_CA"),
		"PEM `file` of the cluster's authority; $TERMRAFT_TLS_CA")
	flags.StringVar(&f.tlsFiles.Certificate, "tls-cert", os.Getenv("TERMRAFT_TLS_CERT"),
		"PEM `file` of the operator's certificate; $TERMRAFT_TLS_CERT")
	flags.StringVar(&f.tlsFiles.Key, "tls-key", os.Getenv("TERMRAFT_TLS_KEY"),
		"PEM `file` of the operator's private key; $TERMRAFT_TLS_KEY")
	flags.DurationVar(&f.timeout, "timeout", defaultTimeout, "longest wait for the result")
	addCompletions(command, "address")
	addCompletions(command, "timeout", "30s", "5m", "1h")
}

// addCompletions makes the shell offer values, and no file names, for a flag.
func addCompletions(command *cobra.Command, flag string, values ...string) {
	completions := cobra.FixedCompletions(values, cobra.ShellCompDirectiveNoFileComp)
	cobra.CheckErr(command.RegisterFlagCompletionFunc(flag, completions))
}

// adminClient calls one host.
type adminClient struct {
	baseURL *url.URL
	http    *http.Client
	// requestBody, if set, is uploaded by the client's only request.
	requestBody io.Reader
}

func (f *adminFlags) newClients() (clients []*adminClient, err error) {
	files, scheme, transport := f.tlsFiles, "http://", &http.Transport{}
	switch {
	case f.timeout <= 0:
		return nil, fmt.Errorf("--timeout is %v, expected a positive duration", f.timeout)
	case len(f.addresses) == 0:
		return nil, errors.New("--address is empty, expected HOST:PORT or a URL")
	case files == certs.Files{}:
	case files.CA == "" || files.Certificate == "" || files.Key == "":
		return nil, errors.New("--tls-ca, --tls-cert and --tls-key must be set together")
	default:
		if transport.TLSClientConfig, err = certs.LoadTLSConfig(files); err != nil {
			return nil, err
		}
		scheme = "https://"
	}
	httpClient := &http.Client{
		Transport:     transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	for _, address := range f.addresses {
		text := address
		if !strings.Contains(text, "://") {
			text = scheme + text
		}
		baseURL, err := url.Parse(text)
		if err != nil || baseURL.Host == "" || baseURL.Scheme != "http" && baseURL.Scheme != "https" {
			return nil, fmt.Errorf("--address has the entry %q, expected HOST:PORT or an HTTP URL", address)
		}
		baseURL.Path = cmp.Or(baseURL.Path, adminPath)
		clients = append(clients, &adminClient{baseURL: baseURL, http: httpClient})
	}
	return clients, nil
}

func (f *adminFlags) newSingleClient() (*adminClient, error) {
	if len(f.addresses) > 1 {
		return nil, fmt.Errorf("--address lists %d hosts, and this command takes one", len(f.addresses))
	}
	clients, err := f.newClients()
	if err != nil {
		return nil, err
	}
	return clients[0], nil
}

// responseError is an answer that holds no result.
type responseError struct {
	address    string
	statusCode int
	body       string
}

func (e *responseError) Error() string {
	return fmt.Sprintf("%s answered %d %s: %s", e.address, e.statusCode, http.StatusText(e.statusCode), e.body)
}

// sendRequest returns a response that has the media type. The caller closes its body.
func (c *adminClient) sendRequest(
	ctx context.Context, method, endpoint string, parameters url.Values, mediaType string,
) (*http.Response, error) {
	target := c.baseURL.JoinPath("api", endpoint)
	target.RawQuery = parameters.Encode()
	request, err := http.NewRequestWithContext(ctx, method, target.String(), c.requestBody)
	if err != nil {
		return nil, err
	}
	response, err := c.http.Do(request)
	if err != nil {
		return nil, fmt.Errorf("%s does not answer: %w", c.baseURL.Host, errors.Unwrap(err))
	}
	if response.Header.Get("Content-Type") == mediaType {
		return response, nil
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
	text := sanitizeText(strings.TrimSpace(string(body)))
	return nil, errors.Join(&responseError{c.baseURL.Host, response.StatusCode, text}, err, response.Body.Close())
}

// adminResult lists the JSON responses of package admin.
type adminResult interface {
	admin.Status | admin.CheckResult | admin.ChangeResult | termraft.ClusterStatus | termraft.GroupLocation |
		termraft.PlacementStatus | termraft.BackupGroup | []termraft.StoredEntry
}

// callJSON decodes the result of an endpoint. A positive wait is the time that the host may take.
func callJSON[T adminResult](
	ctx context.Context, client *adminClient, method, endpoint string, parameters url.Values, wait time.Duration,
) (*T, error) {
	if wait > 0 {
		parameters.Set("timeout", wait.String())
	}
	ctx, cancel := context.WithTimeout(ctx, wait+responseTimeout)
	defer cancel()
	response, err := client.sendRequest(ctx, method, endpoint, parameters, "application/json")
	if err != nil {
		return nil, err
	}
	result := new(T)
	if err := errors.Join(json.NewDecoder(response.Body).Decode(result), response.Body.Close()); err != nil {
		return nil, fmt.Errorf("read the answer of %s: %w", client.baseURL.Host, err)
	}
	return result, nil
}

func (c *adminClient) runChange(
	ctx context.Context, action admin.Action, parameters url.Values, timeout time.Duration,
) (*admin.ChangeResult, error) {
	return callJSON[admin.ChangeResult](ctx, c, http.MethodPost, string(action), parameters, timeout)
}

// waitForCheck repeats the check "ready" or "safe-to-stop" until it passes or the deadline is reached. It also retries
// a host that does not answer, which may be starting.
func (c *adminClient) waitForCheck(ctx context.Context, check string, deadline time.Time) (err error) {
	pollUntil(ctx, deadline, func() bool {
		err = c.runCheck(ctx, check)
		return err == nil || errors.As(err, new(*responseError))
	})
	return err
}

func (c *adminClient) runCheck(ctx context.Context, check string) error {
	result, err := callJSON[admin.CheckResult](ctx, c, http.MethodGet, check, url.Values{}, 0)
	if err == nil && !result.OK {
		return attentionError{fmt.Errorf("host %d is not %s: %s",
			result.HostID, strings.ReplaceAll(check, "-", " "), sanitizeText(result.Reason))}
	}
	return err
}

// pollUntil calls isDone at least once, and then until it returns true, the deadline is reached or ctx is done.
func pollUntil(ctx context.Context, deadline time.Time, isDone func() bool) {
	for !isDone() && time.Now().Before(deadline) {
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return
		}
	}
}

// fetchStatuses asks all hosts at once. It returns the answers in the order of clients, and the others' errors.
func fetchStatuses(ctx context.Context, clients []*adminClient, query url.Values) ([]*admin.Status, []error) {
	statuses, errs := make([]*admin.Status, len(clients)), make([]error, len(clients))
	var requests sync.WaitGroup
	for i, client := range clients {
		requests.Go(func() {
			statuses[i], errs[i] = callJSON[admin.Status](ctx, client, http.MethodGet, "status", query, 0)
		})
	}
	requests.Wait()
	return statuses, errs
}

// sanitizeText replaces the control characters in a host's text, which a terminal would interpret.
func sanitizeText(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsControl(character) {
			return ' '
		}
		return character
	}, text)
}

const maxPrintedIDs = 10

// formatIDs returns the first few of ids, which may be a sample of totalCount.
func formatIDs[T ~uint64](ids []T, totalCount int) string {
	ids = ids[:min(len(ids), maxPrintedIDs)]
	text := joinValues(ids, ",")
	if totalCount > len(ids) {
		text += fmt.Sprintf(" and %d more", totalCount-len(ids))
	}
	return text
}

func joinValues[T any](values []T, separator string) string {
	texts := make([]string, len(values))
	for i, value := range values {
		texts[i] = fmt.Sprint(value)
	}
	return strings.Join(texts, separator)
}
