# Build from the repository's root: docker build -f deploy/kubernetes/Dockerfile -t termraft .
FROM golang:1.26 AS build
WORKDIR /source
COPY . .
RUN CGO_ENABLED=0 go build -o /termraft ./cmd/termraft

FROM scratch
COPY --from=build /termraft /termraft
USER 65532:65532
ENTRYPOINT ["/termraft"]
