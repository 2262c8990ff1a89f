//go:build linux

package launch

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/round"
)

// TestMain lets the test binary play the stand-in, a node, and a launcher that dies.
func TestMain(m *testing.M) {
	switch os.Args[min(1, len(os.Args)-1)] {
	case "s3", "serve":
		playServer()
	case "launcher":
		c, err := Start(context.Background(), Config{Pail: os.Args[0], Lab: os.Args[0], Ingesters: 1})
		if err != nil {
			panic(err)
		}
		fmt.Print(c.Nodes()[0].URL)
	default:
		m.Run()
	}
}

func playServer() {
	fmt.Println(os.Args[1:], os.Getenv("GREETING"))
	if os.Getenv("GREETING") == "refuse" {
		os.Exit(3)
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	http.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprint(w, `{"objects":2,"requests":{"put":5}}`)
	})
	http.HandleFunc("/crash", func(http.ResponseWriter, *http.Request) { os.Exit(4) })
	http.HandleFunc("/call", func(_ http.ResponseWriter, r *http.Request) { _, _ = call(ctx, "GET", r.FormValue("url"), "") })
	http.HandleFunc("/spin", func(http.ResponseWriter, *http.Request) {
		for start := OwnUsage().CPU; OwnUsage().CPU < start+200*time.Millisecond; {
			continue
		}
	})
	go func() { panic(http.ListenAndServe(os.Args[len(os.Args)-1], nil)) }()
	<-ctx.Done()
}

func start(t *testing.T, c Config) *Cluster {
	c.Pail, c.Lab = os.Args[0], os.Args[0]
	cluster, err := Start(t.Context(), c)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, cluster.Close()) })
	return cluster
}

func TestNodesGetTheirArguments(t *testing.T) {
	c := start(t, Config{Ingesters: 2, Queriers: 1, Memory: 99, NodeArgs: []string{"--x"}, NodeEnv: []string{"GREETING=hello"}})
	assert.Len(t, c.URLs(Ingest), 2)
	assert.Regexp(t, `serve --bucket s3://pail.* --roles query --memory 99 --x --listen .* hello`, c.Nodes(Query)[0].LogTail())
	stats, err := c.Store.Stats(t.Context())
	require.NoError(t, err)
	assert.EqualValues(t, 5, stats.Requests.Put)
}

func TestRestartEmptiesTheDirectoryAndKeepsTheCPU(t *testing.T) {
	c := start(t, Config{Ingesters: 1})
	p := c.Nodes()[0]
	_, err := call(t.Context(), "GET", p.URL+"/spin", "")
	require.NoError(t, err)
	assert.GreaterOrEqual(t, UsageOf(p).CPU, 200*time.Millisecond)
	file := filepath.Join(p.dir, "cache")
	require.NoError(t, os.WriteFile(file, nil, 0o644))
	require.NoError(t, p.Restart(t.Context()))
	assert.NoFileExists(t, file)
	assert.GreaterOrEqual(t, UsageOf(p).CPU, 200*time.Millisecond)
	assert.Greater(t, UsageOf(p).RSS, int64(1<<20))
	require.NoError(t, p.Terminate(t.Context()))
	assert.Zero(t, UsageOf(p).RSS)
	assert.Empty(t, c.Crashes())
}

func TestPauseAndCrash(t *testing.T) {
	c := start(t, Config{Queriers: 1})
	p := c.Nodes()[0]
	p.Pause()
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		return !Ready(ctx, p.URL)
	}, 5*time.Second, time.Millisecond)
	p.Resume()
	require.NoError(t, p.WaitReady(t.Context()))
	_, _ = call(t.Context(), "GET", p.URL+"/crash", "")
	require.Eventually(t, func() bool { return len(c.Crashes()) == 1 }, 5*time.Second, time.Millisecond)
}

func TestAPanicThatANodeSurvivesCountsAsACrash(t *testing.T) {
	c := start(t, Config{Queriers: 1})
	require.Empty(t, c.Crashes())
	require.NoError(t, os.WriteFile(c.Nodes()[0].Log, []byte("level=ERROR msg="+round.PanicMessage), 0o644))
	assert.Len(t, c.Crashes(), 1)
}

func TestCallerNamesTheNodeThatConnected(t *testing.T) {
	c := start(t, Config{Queriers: 2})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { assert.NoError(t, listener.Close()) }()
	for _, p := range c.Nodes() {
		go func() { _, _ = call(t.Context(), "GET", p.URL+"/call?url=http://"+listener.Addr().String(), "") }()
		conn, err := listener.Accept()
		require.NoError(t, err)
		assert.Equal(t, p.Name, c.Caller(conn))
		assert.NoError(t, conn.Close())
	}
}

func TestStartShowsWhyANodeEnded(t *testing.T) {
	_, err := Start(t.Context(), Config{Pail: os.Args[0], Lab: os.Args[0], Ingesters: 1, NodeEnv: []string{"GREETING=refuse"}})
	assert.ErrorContains(t, err, "refuse")
}

func TestChildrenDieWithTheLauncher(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	url, err := exec.Command(os.Args[0], "launcher").Output()
	require.NoError(t, err)
	require.True(t, strings.HasPrefix(string(url), "http://"))
	require.Eventually(t, func() bool { return !Ready(t.Context(), string(url)) }, 5*time.Second, time.Millisecond)
}

func TestNoOtherProgramTakesADeadNodesAddress(t *testing.T) {
	p := start(t, Config{Queriers: 1}).Nodes()[0]
	p.Kill()
	host, port, err := net.SplitHostPort(strings.TrimPrefix(p.URL, "http://"))
	require.NoError(t, err)
	assert.NotEqual(t, "127.0.0.1", host, "where other programs listen")
	_, err = net.Listen("tcp", ":"+port)
	require.ErrorIs(t, err, syscall.EADDRINUSE)
	assert.False(t, Ready(t.Context(), p.URL))
	require.NoError(t, p.Restart(t.Context()))
}
