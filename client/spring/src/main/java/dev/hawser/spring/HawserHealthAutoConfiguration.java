package dev.hawser.spring;

import dev.hawser.Hawser;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnSingleCandidate;
import org.springframework.context.annotation.Import;

/** Adds the health indicator {@code hawser}, if the application has the actuator. */
@AutoConfiguration(after = HawserAutoConfiguration.class)
@ConditionalOnSingleCandidate(Hawser.class)
@Import({Boot3HealthConfiguration.class, Boot4HealthConfiguration.class})
public class HawserHealthAutoConfiguration {}
