# An image of roamtree's Debian package. docs/containers.md says how to use it, and how far it has
# been tested.
#
#   podman build --build-arg COMMIT=$(git rev-parse HEAD) -t roamtree:TAG .

FROM docker.io/library/debian:12 AS build
WORKDIR /src
# The tools come first, so that a change to the sources does not install them again.
COPY scripts/common.sh scripts/packages.txt scripts/
RUN bash -c 'source scripts/common.sh && install_packages build package'
COPY . .
ARG COMMIT
RUN cmake -G Ninja -B build -DROAMTREE_TESTS=OFF -DROAMTREE_COMMIT="$COMMIT" \
 && ninja -C build programs \
 && cpack --config build/CPackConfig.cmake -B package

FROM docker.io/library/debian:12-slim
COPY --from=build /src/package/*.deb /tmp/
RUN apt-get update \
 && apt-get install --yes --no-install-recommends /tmp/*.deb \
 && rm -r /tmp/*.deb /var/lib/apt/lists/* \
 && install -d -o 10001 -g 10001 /var/lib/roamtree
# A number, so that Kubernetes can see that it is not root.
USER 10001:10001
VOLUME /var/lib/roamtree
EXPOSE 7400 7480
ENTRYPOINT ["roamtree"]
CMD ["--help"]
