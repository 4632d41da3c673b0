<configuration>
  <!-- Set -DlogLevel=INFO to follow a single seed. -->
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%X{simulation} %-5level %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <root level="${logLevel:-OFF}">
    <appender-ref ref="console"/>
  </root>
</configuration>
