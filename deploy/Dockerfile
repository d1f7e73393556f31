# From the repository's root: docker build -f deploy/Dockerfile -t spate .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY cmd cmd
COPY internal internal
RUN CGO_ENABLED=0 go build -trimpath -o /spate ./cmd/spate

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /spate /spate
USER 65532:65532
ENTRYPOINT ["/spate"]
