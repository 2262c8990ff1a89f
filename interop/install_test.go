//go:build interop

package interop

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// installBothWays publishes the working tree as a repository with a tag, and installs from a clone of that and from
// its archive. It makes only this machine's archive, and without the flags that would compile every library anew.
const installBothWays = `
mkdir "$TO/origin" "$TO/unpacked"
tar -C .. -c --exclude node_modules --exclude built --exclude testdata \
	.gitignore Makefile LICENSE README.md CHANGELOG.md go.mod go.sum client cmd deploy docs internal journal lab spec web | tar -x -C "$TO/origin"
cd "$TO/origin"
git init -q
git add .
git -c user.name=test -c user.email=test@example.com commit -q -m test
git tag v1.2.3
cd ..
git clone -q "file://$TO/origin" clone
make -C clone install PREFIX="$TO/my prefix"
make -C clone release PLATFORMS=$PLATFORM RELEASE_FLAGS=
(cd clone/dist && sha256sum --check --strict SHA256SUMS)
tar -xzf clone/dist/pail-v1.2.3-*.tar.gz -C unpacked --strip-components 1
rm -rf origin clone
`

func TestAnInstalledPailRunsTheReadmeAndServesItsPage(t *testing.T) {
	to := t.TempDir()
	run(t, []string{"TO=" + to, "PLATFORM=" + runtime.GOOS + "/" + runtime.GOARCH, "GIT_CONFIG_GLOBAL=" + os.DevNull}, "bash", "-euc", installBothWays)
	readme, err := os.ReadFile(filepath.Join(to, "unpacked/README.md"))
	require.NoError(t, err)
	_, example, _ := strings.Cut(string(readme), "## Write, then read it back")
	var script string
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(example, 2) {
		script += block[1]
	}
	for _, pail := range []string{filepath.Join(to, "my prefix/bin/pail"), filepath.Join(to, "unpacked/pail")} {
		assert.Regexp(t, `^pail v1\.2\.3, commit [0-9a-f]+,`, run(t, nil, pail, "--version"))
		address := freeAddress(t)
		serve(t, address, nil, pail, "serve", "--bucket", "file://"+t.TempDir(), "--listen", address)
		awaitOK(t, http.DefaultClient, "http://"+address+"/-/ready")
		assert.Contains(t, run(t, nil, "sh", "-ec", strings.ReplaceAll(script, "localhost:9400", address)), "written, then read back")
		asset := regexp.MustCompile(`assets/[^"]+\.js`).FindString(run(t, nil, "curl", "-fsS", address))
		require.NotEmpty(t, asset, "the page must be inside")
		assert.NotEmpty(t, run(t, nil, "curl", "-fsS", address+"/"+asset))
	}
	run(t, nil, tool(t, "conda/bin/helm"), "lint", "--strict", filepath.Join(to, "unpacked/deploy/helm/pail"))
}
