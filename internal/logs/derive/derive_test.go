package derive

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"pail/internal/logs/logql"
)

func TestEachLabelThatNamesAServiceBeatsThoseAfterIt(t *testing.T) {
	names := strings.Fields(`service_name service app application app_name name app_kubernetes_io_name
		container container_name k8s_container_name component workload job k8s_job_name`)
	stream := []logql.Pair{{Name: []byte("host"), Value: []byte("h")}}
	assert.Equal(t, "unknown_service", string(Service(stream)))
	for i := len(names) - 1; i >= 0; i-- {
		stream = append(stream, logql.Pair{Name: []byte(names[i]), Value: []byte(names[i])})
		assert.Equal(t, names[i], string(Service(stream)))
	}
}

func TestLevelOfSeverity(t *testing.T) {
	for number, want := range map[int32]Level{
		-1: Unknown, 0: Unknown, 1: Trace, 4: Trace, 5: Debug, 8: Debug, 9: Info, 12: Info,
		13: Warn, 16: Warn, 17: Error, 20: Error, 21: Fatal, 24: Fatal, 25: Unknown,
	} {
		assert.Equal(t, want, LevelOfSeverity(number), number)
	}
}

var linesByLevel = map[Level][]string{
	Trace: {`TRACE enter`, `lvl=trc`},
	Debug: {`{"Severity": "DBG"}`, `a=1 LEVEL="debug"`},
	Info: {
		`{"msg": "an error here", "level": "Information"}`,
		`{"cause": {"level": "error"}, "level": "info"}`,
		`msg="said \"x level=error y\"" level=info`,
		`err=nil level=info`,
		`INFO retrying after an error`,
	},
	Warn: {`{"log": {"level": "warn"}}`, `{"log.level": "WARNING"}`, `Warning: low disk`, `12:00|WARN|x`, ` {"level":"wrn","msg":"cut sho`},
	Error: {
		`2027/01/04 12:00:00 [error] 7#7: open() failed`,
		"\x1b[1;31mERROR\x1b[0m no route",
		`ERROR:root:failed`,
		`{"msg": "error: no level field"}`,
		`level=loud an error`,
		`[31m is no colour without its escape, err`,
	},
	Critical: {`CRITICAL:root:x`, `level=emerg`},
	Fatal:    {`FATAL:  role does not exist`, `panic: nil map`},
	Unknown: {
		``, `=`, `{`, `level="`, "\x1b[", "\x1b[1",
		`GET /info 200`, `trace_id=1 error=nil`, `no errors in error.log`, `terror`, `sent an alert`,
		`{"error": null, "debug": false}`, `{"level": 3}`, `sea_level=error`,
	},
}

func TestLevelOfLine(t *testing.T) {
	for want, lines := range linesByLevel {
		for _, line := range lines {
			level, inID := LevelOfLine([]byte(line))
			assert.Equal(t, want.String(), level.String(), line)
			assert.Equal(t, want.String(), inID.String(), line)
		}
	}
}

func TestTheLevelsOfCommonLoggersAreReadAndStayOutOfTheID(t *testing.T) {
	for line, want := range map[string][2]Level{
		`{"level":"SEVERE","message":"could not load the account info"}`: {Error, Info},
		`10-Jan-2027 04:00:00.000 SEVERE [main] no info`:                 {Error, Info},
		`level=FINEST msg="an error"`:                                    {Trace, Error},
		`{"levelname": "WARNING", "message": "x"}`:                       {Warn, Warn},
		`{"message": "no error", "levelname": "INFO"}`:                   {Info, Error},
		`{"@l":"Verbose"}`:                                               {Trace, Unknown},
		`{"log": {"level": "dpanic"}}`:                                   {Error, Unknown},
		`{"log": {"level": "fine"}, "level": "warn"}`:                    {Warn, Warn},
		`level=ERROR+4 msg=info`:                                         {Error, Unknown},
		`level="WRN " msg=x`:                                             {Warn, Unknown},
		`level=E`:                                                        {Error, Unknown},
		`[04:00:00 WRN] an error`:                                        {Warn, Error},
		`a severe storm, but all is fine`:                                {Unknown, Unknown},
		`{"level": 30} level=e level=-1 level=error-prone`:               {Unknown, Unknown},
	} {
		level, inID := LevelOfLine([]byte(line))
		assert.Equal(t, want, [2]Level{level, inID}, line)
	}
}

func FuzzLevelOfLine(f *testing.F) {
	for _, lines := range linesByLevel {
		for _, line := range lines {
			f.Add([]byte(line))
		}
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		before := string(line)
		LevelOfLine(line)
		assert.Equal(t, before, string(line))
	})
}

func BenchmarkLevelOfLine(b *testing.B) {
	const text = `request 4bf92f3577b34da6 of user 1234 to /api/v1/cart/items took 12 ms and returned 3 items to 10.0.3.7`
	for name, line := range map[string]string{
		"json":   `{"time":"2027-01-04T12:00:00Z","level":"info","msg":"` + text + `"}`,
		"logfmt": `time=2027-01-04T12:00:00Z level=info msg="` + text + `"`,
		"word":   `2027-01-04 12:00:00 INFO ` + text,
		"none":   `2027-01-04 12:00:00 ` + text,
	} {
		b.Run(name, func(b *testing.B) {
			line := []byte(line)
			for b.Loop() {
				LevelOfLine(line)
			}
		})
	}
}
