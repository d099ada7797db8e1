# From the repository's root: docker build -f deploy/Dockerfile -t viewsync:0.4.0 .
# Run it with a volume for --data-dir /var/lib/viewsync, and with --stop-timeout -1:
# by default Docker kills a server 10 s into its save.
FROM rust:1-bookworm AS build
WORKDIR /src
COPY . .
RUN cargo build --release --locked -p viewsync-server -p viewsync-cache

FROM debian:bookworm-slim
COPY --from=build /src/target/release/viewsync /src/target/release/viewsync-cache /usr/local/bin/
# A new volume that is mounted here takes this owner.
RUN install -d -o 65532 -m 700 /var/lib/viewsync
USER 65532
ENTRYPOINT ["viewsync"]
