# scripts/check-deployment tests these steps, but Docker itself has never built them. From the repository's root:
#   docker build -f deploy/Dockerfile -t stepwise .

FROM rust:1.95-bookworm AS build
RUN apt-get update && apt-get install -y --no-install-recommends python3-venv
COPY . /source
RUN python3 -m venv /opt/stepwise && /opt/stepwise/bin/pip install --no-cache-dir /source

# Nodes need only the executable. Python is here so that the same image can run a training program.
FROM debian:bookworm-slim
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates python3 \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 7400 --create-home stepwise
COPY --from=build /opt/stepwise /opt/stepwise
ENV PATH=/opt/stepwise/bin:$PATH
USER 7400
WORKDIR /home/stepwise
ENTRYPOINT ["stepwise"]
