package proxy

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"spate/internal/protocol"
)

func TestPooledReplyKeepsNothingOfEarlierReplies(t *testing.T) {
	full := &protocol.Result{Output: []byte("rows"), IsComplete: true, Description: &protocol.Description{ColumnsHash: 1}, CursorErrorCode: "22012"}
	var reply pooledReply
	for _, expected := range []*protocol.Reply{
		{Results: []*protocol.Result{full, full}, ErrorCode: "40001", ResumeToken: []byte{}},
		{Results: []*protocol.Result{{}}},
		{Results: []*protocol.Result{{}, {}}},
	} {
		encoded, err := expected.MarshalVT()
		require.NoError(t, err)
		require.NoError(t, reply.UnmarshalVT(encoded))
		require.True(t, proto.Equal(expected, reply.Reply), "decoded %v", reply.Reply)
	}
}

func TestRemovedStatementsLeaveTheCache(t *testing.T) {
	c := newClient(&proxy{}, nil)
	q, err := c.newQuery("BEGIN")
	require.NoError(t, err)
	for index := range 4 * len(c.recentStatements) {
		name := strconv.Itoa(index)
		require.NoError(t, c.addStatement(name, q, nil))
		statement, err := c.findStatement([]byte(name))
		require.NoError(t, err)
		require.Equal(t, name, statement.name)
		if index%2 == 0 {
			c.removeStatement(name)
			_, err = c.findStatement([]byte(name))
			require.Error(t, err)
		}
	}
}
