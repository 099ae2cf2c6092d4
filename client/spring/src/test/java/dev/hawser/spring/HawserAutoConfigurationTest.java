package dev.hawser.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.AccessDeniedException;
import dev.hawser.ConnectionState;
import dev.hawser.Hawser;
import dev.hawser.UnavailableException;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.TrialSecurity;
import dev.hawser.testkit.TestCluster;
import io.micrometer.core.instrument.MeterRegistry;
import io.opentelemetry.api.OpenTelemetry;
import io.opentelemetry.sdk.OpenTelemetrySdk;
import io.opentelemetry.sdk.testing.exporter.InMemorySpanExporter;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.data.SpanData;
import io.opentelemetry.sdk.trace.export.SimpleSpanProcessor;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.boot.actuate.health.HealthIndicator;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.test.context.FilteredClassLoader;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;

/** Covers the properties and conditions. The example service's tests run the whole on each version of Spring Boot. */
@Timeout(120)
@SuppressWarnings("NullAway.Init")
class HawserAutoConfigurationTest {
    private static TestCluster cluster;

    private final TrialSecurity security = cluster.folder().security().orElseThrow();
    private final ApplicationContextRunner withoutToken = new ApplicationContextRunner()
            .withConfiguration(AutoConfigurations.of(
                    HawserAutoConfiguration.class,
                    HawserHealthAutoConfiguration.class,
                    HawserMetricsAutoConfiguration.class,
                    HawserTracingAutoConfiguration.class))
            .withClassLoader(new FilteredClassLoader("org.springframework.boot.health"))
            .withPropertyValues("hawser.addresses=" + cluster.addresses(), "hawser.trust=" + security.authority());
    private final ApplicationContextRunner application =
            withoutToken.withPropertyValues("hawser.token-file=" + security.adminTokenFile());

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start(ClusterPlan.servers(1).groups(2).secured());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void theAuthorityMayLieInsideTheApplicationsJar(@TempDir Path folder) throws IOException {
        Path jar = folder.resolve("application.jar");
        try (var out = new JarOutputStream(Files.newOutputStream(jar))) {
            out.putNextEntry(new JarEntry("ca.pem"));
            Files.copy(security.authority(), out);
        }

        try (var loader = new URLClassLoader(
                new URL[] {jar.toUri().toURL()}, new FilteredClassLoader("org.springframework.boot.health"))) {
            application
                    .withClassLoader(loader)
                    .withPropertyValues("hawser.trust=classpath:ca.pem")
                    .run(context ->
                            assertThat(context.getBean(Hawser.class).state()).isEqualTo(ConnectionState.CONNECTED));
        }
    }

    @Test
    void theConnectionLastsAsLongAsTheApplication() {
        List<Hawser> seen = new ArrayList<>();

        application.run(context -> {
            seen.add(context.getBean(Hawser.class));
            assertThat(seen.get(0).state()).isEqualTo(ConnectionState.CONNECTED);
        });

        assertThat(seen.get(0).state()).isEqualTo(ConnectionState.CLOSED);
    }

    @Test
    void theTokenComesFromAPropertyOrACustomizerAndIsNeverPrinted() throws Exception {
        String token = Files.readString(security.adminTokenFile()).strip();

        withoutToken.run(
                context -> assertThat(context).getFailure().hasRootCauseInstanceOf(AccessDeniedException.class));
        withoutToken
                .withPropertyValues("hawser.token=" + token)
                .run(context -> assertThat(
                                context.getBean(HawserProperties.class).toString())
                        .doesNotContain(token));
        withoutToken
                .withBean(HawserBuilderCustomizer.class, () -> builder -> builder.token(() -> token))
                .run(context -> assertThat(context).hasSingleBean(Hawser.class));
        application
                .withPropertyValues("hawser.token=" + token)
                .run(context -> assertThat(context).getFailure().rootCause().hasMessageContaining("not both"));
    }

    @Test
    void theDeadlineIsApplied() {
        application.withPropertyValues("hawser.deadline=1ns").run(context -> {
            Hawser hawser = context.getBean(Hawser.class);

            assertThatThrownBy(() -> hawser.create("yard")).isInstanceOf(UnavailableException.class);
        });
    }

    @Test
    void theStartFailsIfNoServerAnswers() {
        application
                .withPropertyValues("hawser.addresses=127.0.0.1:1", "hawser.connect-timeout=200ms")
                .run(context -> assertThat(context)
                        .getFailure()
                        .rootCause()
                        .isInstanceOf(UnavailableException.class)
                        .hasMessageContaining("127.0.0.1:1"));
    }

    @Test
    void anApplicationsOwnConnectionIsKeptAndItsHealthReported() {
        withoutToken
                .withBean(Hawser.class, cluster::connect)
                .run(context -> assertThat(context).hasSingleBean(Hawser.class).hasSingleBean(HealthIndicator.class));
    }

    @Test
    void transactionsAreTracedIfThereIsAnOpenTelemetryBean() {
        var spans = InMemorySpanExporter.create();
        var tracers = SdkTracerProvider.builder()
                .addSpanProcessor(SimpleSpanProcessor.create(spans))
                .build();

        application
                .withBean(OpenTelemetry.class, OpenTelemetrySdk.builder().setTracerProvider(tracers)::build)
                .run(context -> {
                    context.getBean(Hawser.class).run(tx -> {});

                    assertThat(spans.getFinishedSpanItems())
                            .extracting(SpanData::getName)
                            .contains("hawser transaction");
                });
    }

    @Test
    void healthCanBeSwitchedOff() {
        application
                .withPropertyValues("management.health.hawser.enabled=false")
                .run(context -> assertThat(context).doesNotHaveBean(HealthIndicator.class));
    }

    @Test
    void neitherTheActuatorNorMicrometerIsNeeded() {
        application
                .withClassLoader(new FilteredClassLoader(
                        "org.springframework.boot.actuate",
                        "org.springframework.boot.health",
                        MeterRegistry.class.getPackageName()))
                .run(context -> assertThat(context).hasSingleBean(Hawser.class).doesNotHaveBean("hawserGauges"));
    }
}
