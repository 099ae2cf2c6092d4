package dev.hawser.spring;

import dev.hawser.HawserBuilder;

/** A bean that adjusts the connection's builder after the properties have been applied, such as to supply tokens. */
@FunctionalInterface
public interface HawserBuilderCustomizer {
    void customize(HawserBuilder builder);
}
