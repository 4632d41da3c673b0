<configuration>
  <appender name="out" class="ch.qos.logback.core.ConsoleAppender">
    <encoder><pattern>%d %level %logger{0} %msg%n</pattern></encoder>
  </appender>
  <appender name="checkpoints" class="io.tidemark.peer.CheckpointCounter"/>
  <logger name="org.apache.flink.runtime.checkpoint.CheckpointCoordinator" level="INFO">
    <appender-ref ref="checkpoints"/>
  </logger>
  <root level="WARN"><appender-ref ref="out"/></root>
</configuration>
