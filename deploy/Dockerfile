# Build it in an unpacked release: docker build -f deploy/Dockerfile -t tidemark .
FROM eclipse-temurin:25-jdk

RUN useradd --system --uid 5440 --user-group tidemark \
    && install -d -o tidemark -g tidemark -m 0700 /var/lib/tidemark
COPY bin /opt/tidemark/bin
COPY lib /opt/tidemark/lib
# The caches of classes for small and large nodes, which cannot write them here.
RUN /opt/tidemark/bin/tidemark prepare && /opt/tidemark/bin/tidemark prepare --memory=4g

USER 5440
VOLUME /var/lib/tidemark
# SQL, other nodes, and the console with its probes.
EXPOSE 5440 5441 5442
ENTRYPOINT ["/opt/tidemark/bin/tidemark"]
CMD ["--help"]
