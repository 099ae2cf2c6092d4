package dev.hawser.spring;

import dev.hawser.Hawser;
import dev.hawser.metrics.HawserMetrics;
import io.micrometer.core.instrument.MeterRegistry;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.SmartInitializingSingleton;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.context.annotation.Bean;

/** Gives the connection the meters of {@link HawserMetrics}, if the application has a registry. */
@AutoConfiguration
@ConditionalOnClass(MeterRegistry.class)
public class HawserMetricsAutoConfiguration {
    @Bean
    HawserBuilderCustomizer hawserTransactionMeters(ObjectProvider<MeterRegistry> registries) {
        return builder -> registries.ifUnique(registry -> builder.onOutcome(new HawserMetrics(registry)));
    }

    @Bean
    SmartInitializingSingleton hawserGauges(
            ObjectProvider<MeterRegistry> registries, ObjectProvider<Hawser> connections) {
        return () -> registries.ifUnique(registry -> connections.ifUnique(new HawserMetrics(registry)::gauge));
    }
}
