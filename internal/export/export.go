// Package export frames an export, which is lines of JSON. The first line names the signal, and the
// last counts the others and has their checksum. So no part of an export can be taken for a whole one.
//
// Blank lines mean nothing, and nor does a carriage return at the end of a line.
package export

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

// Version is that of the format.
const Version = 1

// maxLineBytes is more than JSON makes of any row.
const maxLineBytes = 128 << 20

// Header is the first line.
type Header struct {
	Version int    `json:"version"`
	Signal  string `json:"signal"`
}

// End is the last line.
type End struct {
	// Rows counts log lines, samples or spans.
	Rows int64 `json:"rows"`
	// Snapshots is how many were read. It is 1 unless the export was told to keep going.
	Snapshots int `json:"snapshots"`
	// CRC is the CRC-32C of the lines before it, without their ends.
	CRC uint32 `json:"crc32c"`
}

// mark is a line that has no rows.
type mark struct {
	Header *Header `json:"pailExport,omitempty"`
	End    *End    `json:"pailExportEnd,omitempty"`
	// Failure takes the place of End.
	Failure string `json:"pailExportFailure,omitempty"`
}

const markStart = `{"pailExport`

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Writer writes an export. Between Begin and End it takes the lines of rows, in any pieces.
type Writer struct {
	To  io.Writer
	crc uint32
}

func (w *Writer) Write(text []byte) (int, error) {
	for line := range bytes.SplitSeq(text, []byte("\n")) {
		w.crc = crc32.Update(w.crc, castagnoli, line)
	}
	return w.To.Write(text)
}

func (w *Writer) mark(m mark) error { return json.NewEncoder(w).Encode(m) }

// Begin writes the first line.
func (w *Writer) Begin(signal string) error { return w.mark(mark{Header: &Header{Version, signal}}) }

// End writes the last line.
func (w *Writer) End(rows int64, snapshots int) error {
	return w.mark(mark{End: &End{rows, snapshots, w.crc}})
}

// Fail says why there will be no End.
func (w *Writer) Fail(why error) error { return w.mark(mark{Failure: why.Error()}) }

// ErrCut means that an export lacks its last line.
var ErrCut = errors.New("the export is cut short")

var errNoExport = errors.New("this is not what pail export writes: unpack it, if it is compressed")

// Read calls visit with each line of an export, but for the blank ones, and says whether it has rows.
// The line is valid during the call. The last is visited only if all before it are whole.
func Read(from io.Reader, visit func(h Header, line []byte, hasRows bool) error) (End, error) {
	lines := bufio.NewScanner(from)
	lines.Buffer(make([]byte, 64<<10), maxLineBytes)
	var header *Header
	var end *End
	var crc uint32
	for lines.Scan() {
		line := lines.Bytes()
		if header == nil {
			line = bytes.TrimPrefix(line, []byte("\uFEFF"))
		}
		if len(line) == 0 {
			continue
		}
		m, isMark := readMark(line)
		switch {
		case end != nil:
			return End{}, errors.New("more follows the end of the export: import each export by itself")
		case header == nil && m.Header == nil:
			return End{}, errNoExport
		case header == nil && m.Header.Version != Version:
			return End{}, fmt.Errorf("the export is of version %d, and this build reads %d: upgrade it", m.Header.Version, Version)
		case header == nil:
			header = m.Header
		case m.Failure != "":
			return End{}, fmt.Errorf("%w: %s", ErrCut, m.Failure)
		case m.End != nil && m.End.CRC != crc:
			return End{}, errors.New("the export does not match its checksum: it has lost lines, or has been changed")
		case m.End != nil:
			end = m.End
		}
		crc = crc32.Update(crc, castagnoli, line)
		if err := visit(*header, line, !isMark); err != nil {
			return End{}, err
		}
	}
	switch {
	case end != nil: // nothing that follows can be missing from it
		return *end, nil
	case lines.Err() != nil:
		return End{}, fmt.Errorf("%w: %w", ErrCut, lines.Err())
	}
	return End{}, ErrCut
}

// readMark returns an empty one for a line that is cut.
func readMark(line []byte) (m mark, is bool) {
	if is = bytes.HasPrefix(line, []byte(markStart)); is && json.Unmarshal(line, &m) != nil {
		return mark{}, true
	}
	return m, is
}
