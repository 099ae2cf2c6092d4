package dev.hawser.spring;

import dev.hawser.opentelemetry.HawserTracing;
import io.opentelemetry.api.OpenTelemetry;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.context.annotation.Bean;

/** Traces transactions, if the application has {@code hawser-opentelemetry} and an {@link OpenTelemetry} bean. */
@AutoConfiguration
@ConditionalOnClass({HawserTracing.class, OpenTelemetry.class})
public class HawserTracingAutoConfiguration {
    @Bean
    HawserDecorator hawserTracing(ObjectProvider<OpenTelemetry> beans) {
        return hawser -> {
            OpenTelemetry openTelemetry = beans.getIfUnique();
            return openTelemetry == null ? hawser : HawserTracing.trace(hawser, openTelemetry);
        };
    }
}
