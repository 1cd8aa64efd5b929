# Runs a home's host by default (docs/household.md), and replicas and gateways with other arguments.
FROM docker.io/library/debian:bookworm-slim AS runtime
RUN apt-get update \
  && apt-get install -y --no-install-recommends default-jre-headless \
  && rm -rf /var/lib/apt/lists/*

FROM runtime AS build
RUN apt-get update && apt-get install -y --no-install-recommends default-jdk-headless maven
COPY . /source
RUN /source/treeplan --version

FROM runtime
COPY packaging/bin /opt/treeplan/bin
COPY packaging/jvm /opt/treeplan/jvm
COPY --from=build /source/cli/target/lib /opt/treeplan/lib
COPY --from=build /source/cli/target/treeplan.jar /source/LICENSE /opt/treeplan/
RUN useradd --uid 10001 treeplan && install -d -m 0700 -o treeplan -g treeplan /var/lib/treeplan
USER 10001
WORKDIR /var/lib/treeplan
# Holds config/, with the home's secret, and data/.
VOLUME /var/lib/treeplan
EXPOSE 7411
ENTRYPOINT ["/opt/treeplan/bin/treeplan"]
CMD ["host", "--config", "config", "--http-listen", "0.0.0.0:7411"]
