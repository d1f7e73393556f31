// Command journal writes the journal's indexes, README.md and bugs/README.md, from the entries. Run it in the
// repository's root directory with "go run ./journal".
package main

import (
	"fmt"
	"io/fs"
	"log"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

const decisionsHeader = `# Journal

An entry describes the code at the time of writing, in the terms of that time; [docs/](../docs) describes it now.
[CHANGELOG.md](../CHANGELOG.md) has the release of each commit that an entry uses as a version name.

- [decisions/](decisions) has one file per design decision: the problem, the options with their numbers, and what failed. They are listed below.
- [bugs/](bugs/README.md) has one file per bug: who found it, how it showed, its cause, the fix with its cost, and its test.

To add an entry, write decisions/TOPIC.md or bugs/AREA/NAME.md, starting with its title as a heading. A decision also needs a "Subject:" line
with one of the headings below. Then run ` + "`go run ./journal`" + `, which writes both indexes. That also resolves a merge conflict in them.
`

const bugsHeader = `# Bugs

Written by ` + "`go run ./journal`" + `. A bug is **open** if its entry has an "Open" paragraph or names a TestKnownBug test, and **partly fixed** if it also has a "Fix" paragraph.
`

// subjects are the sections of the index of decisions, from the log upward.
var subjects = []string{
	"Architecture and protocols", "Log, fence and freshness", "Failure detection and failover", "Locks and commits",
	"Partitions and files", "Moves", "Balancing and autoscaling", "Overload and memory", "CPU time", "Object storage",
	"Proxy", "Planning and execution", "SQL language", "Catalog and schema", "Operations", "Testing",
	"Benchmarks and spikes",
}

var (
	titlePattern   = regexp.MustCompile(`^# (.+)`)
	subjectPattern = regexp.MustCompile(`(?m)^Subject: (.+)`)
	openPattern    = regexp.MustCompile(`\n\n(\*\*|## )?Open[.,:\n]|TestKnownBug`)
	fixPattern     = regexp.MustCompile(`\n\n(\*\*|## )?Fix(es)?\b`)
)

type entry struct {
	path, title, text string
}

// readEntries returns the files of journal that match pattern, ordered by path.
func readEntries(journal fs.FS, pattern string) ([]entry, error) {
	paths, err := fs.Glob(journal, pattern)
	if err != nil {
		return nil, err
	}
	var entries []entry
	for _, entryPath := range paths {
		text, err := fs.ReadFile(journal, entryPath)
		if err != nil {
			return nil, err
		}
		title := titlePattern.FindSubmatch(text)
		if title == nil {
			return nil, fmt.Errorf(`%s must start with "# " and its title`, entryPath)
		}
		entries = append(entries, entry{path: entryPath, title: string(title[1]), text: string(text)})
	}
	return entries, nil
}

func (e entry) formatStatus() string {
	switch {
	case !openPattern.MatchString(e.text):
		return "fixed"
	case fixPattern.MatchString(e.text):
		return "**partly fixed**"
	}
	return "**open**"
}

func formatDecisions(decisions []entry) (string, error) {
	sections := map[string]string{}
	for _, decision := range decisions {
		subject := subjectPattern.FindStringSubmatch(decision.text)
		if subject == nil || !slices.Contains(subjects, subject[1]) {
			return "", fmt.Errorf(`%s needs a line "Subject: " with one of %q`, decision.path, subjects)
		}
		topic := strings.TrimSuffix(path.Base(decision.path), ".md")
		sections[subject[1]] += fmt.Sprintf("- [%s](%s): %s\n", topic, decision.path, decision.title)
	}
	index := decisionsHeader
	for _, subject := range subjects {
		index += "\n## " + subject + "\n\n" + sections[subject]
	}
	return index, nil
}

func formatBugs(bugs []entry) string {
	sections := map[string]string{}
	for _, bug := range bugs {
		link := strings.TrimPrefix(bug.path, "bugs/")
		sections[path.Dir(link)] += fmt.Sprintf("- %s: [%s](%s)\n", bug.formatStatus(), bug.title, link)
	}
	index := bugsHeader
	for _, area := range slices.Sorted(maps.Keys(sections)) {
		index += "\n## " + area + "\n\n" + sections[area]
	}
	return index
}

// buildIndexes returns the text of each index by its path in journal.
func buildIndexes(journal fs.FS) (map[string]string, error) {
	decisions, err := readEntries(journal, "decisions/*.md")
	if err != nil {
		return nil, err
	}
	bugs, err := readEntries(journal, "bugs/*/*.md")
	if err != nil {
		return nil, err
	}
	decisionIndex, err := formatDecisions(decisions)
	if err != nil {
		return nil, err
	}
	return map[string]string{"README.md": decisionIndex, "bugs/README.md": formatBugs(bugs)}, nil
}

func main() {
	log.SetFlags(0)
	indexes, err := buildIndexes(os.DirFS("journal"))
	if err != nil {
		log.Fatal(err)
	}
	for indexPath, text := range indexes {
		if err := os.WriteFile(filepath.Join("journal", indexPath), []byte(text), 0o644); err != nil {
			log.Fatal(err)
		}
	}
}
