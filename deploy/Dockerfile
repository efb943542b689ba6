# From the repository's root: docker build -f deploy/Dockerfile -t forkwood .
FROM rust:1-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY crates crates
COPY tools tools
RUN cargo install --locked --path crates/forkwood --root /usr/local

FROM debian:bookworm-slim
RUN useradd --system --uid 10001 forkwood \
    && install -d -o forkwood -m 700 /var/lib/forkwood /var/lib/forkwood-voters
COPY --from=build /usr/local/bin/forkwood /usr/local/bin/
USER forkwood
# The second is for a voter's `voters_file`, which must not be restored with the data.
VOLUME /var/lib/forkwood /var/lib/forkwood-voters
EXPOSE 7400 7480
ENTRYPOINT ["forkwood"]
CMD ["serve", "--config", "/etc/forkwood/server.toml"]
