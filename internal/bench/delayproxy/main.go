// Command delayproxy relays TCP connections between two loopback ports and delays what the client sends, without
// limiting its throughput. scripts/run-benchmark puts it before PostgreSQL's synchronous standby, whose
// acknowledgements then make a commit take as long as a request to object storage.
package main

import (
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"time"
)

const maxQueuedReads = 1 << 14

func main() {
	port := flag.Int("port", 0, "loopback port to listen on")
	serverPort := flag.Int("server-port", 0, "loopback port of the server")
	delay := flag.Duration("delay", 20*time.Millisecond, "delay of the data from the client")
	flag.Parse()
	if *port == 0 || *serverPort == 0 {
		log.Fatal("--port and --server-port are required")
	}
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", *port))
	for err == nil {
		var client net.Conn
		if client, err = listener.Accept(); err == nil {
			go relayConnection(client, *serverPort, *delay)
		}
	}
	log.Fatal(err)
}

func relayConnection(client net.Conn, serverPort int, delay time.Duration) {
	defer client.Close()
	server, err := net.Dial("tcp", fmt.Sprintf("127.0.0.1:%d", serverPort))
	if err != nil {
		log.Print(err)
		return
	}
	writer := &delayedWriter{delay: delay, queue: make(chan delayedData, maxQueuedReads)}
	go func() {
		_, _ = io.Copy(writer, client) // an error ends the connection, as its end does
		close(writer.queue)
	}()
	go func() {
		defer server.Close()
		for next := range writer.queue {
			time.Sleep(time.Until(next.dueAt))
			_, _ = server.Write(next.data) // the other direction notices a broken connection
		}
	}()
	_, _ = io.Copy(client, server)
}

type delayedData struct {
	data  []byte
	dueAt time.Time
}

type delayedWriter struct {
	delay time.Duration
	queue chan delayedData
}

func (w *delayedWriter) Write(data []byte) (int, error) {
	w.queue <- delayedData{append([]byte(nil), data...), time.Now().Add(w.delay)}
	return len(data), nil
}
