# One node, with its data in the volume /var/lib/hexad. See docs/running/deploying.md.
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --locked --release

FROM debian:bookworm-slim
RUN apt-get update && apt-get install --yes --no-install-recommends ca-certificates && rm -rf /var/lib/apt/lists
RUN useradd --system hexad && install --directory --owner hexad --mode 700 /var/lib/hexad
COPY --from=build /source/target/release/hexad /usr/local/bin/hexad
USER hexad
WORKDIR /var/lib/hexad
VOLUME /var/lib/hexad
EXPOSE 7878 8878
ENTRYPOINT ["hexad"]
CMD ["node", "--config", "/etc/hexad/cluster.toml", "--dir", "/var/lib/hexad/node"]
