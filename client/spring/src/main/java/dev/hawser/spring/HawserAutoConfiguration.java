package dev.hawser.spring;

import dev.hawser.Hawser;
import dev.hawser.HawserBuilder;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.context.properties.EnableConfigurationProperties;
import org.springframework.context.annotation.Bean;

/**
 * Makes the {@link Hawser} bean, unless the application has its own. It connects when the application starts, and is
 * closed last: after the web server has finished its requests, and after the beans that use it have been destroyed.
 */
@AutoConfiguration
@EnableConfigurationProperties(HawserProperties.class)
public class HawserAutoConfiguration {
    @Bean
    @ConditionalOnMissingBean
    HawserConnectionDetails hawserConnectionDetails(HawserProperties properties) {
        return new PropertiesConnectionDetails(properties);
    }

    @Bean
    @ConditionalOnMissingBean
    Hawser hawser(
            HawserConnectionDetails details,
            HawserProperties properties,
            ObjectProvider<HawserBuilderCustomizer> customizers,
            ObjectProvider<HawserDecorator> decorator) {
        HawserBuilder builder =
                details.builder().connectTimeout(properties.connectTimeout()).deadline(properties.deadline());
        customizers.orderedStream().forEach(customizer -> customizer.customize(builder));
        return decorator.getIfAvailable(() -> hawser -> hawser).decorate(builder.connect());
    }
}
