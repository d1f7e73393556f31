package proxy_test

import "testing"

func TestFetchOfNoRowIsRefused(t *testing.T) {
	for _, command := range []string{"fetch 0 c", "move 0 c"} {
		assertTranscript(t, "SELECT", "> Q begin; declare c cursor for select 1; "+command+"\n< Done[BEGIN] Done[DECLARE CURSOR] ERROR[0A000] Ready[E]\n")
	}
}
