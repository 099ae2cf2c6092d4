package dev.hawser.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.marcnuri.helm.Helm;
import com.marcnuri.helm.TemplateCommand;
import dev.hawser.launch.TrialSecurity;
import dev.hawser.server.host.config.ServerConfig;
import io.fabric8.kubernetes.api.model.ConfigMap;
import io.fabric8.kubernetes.api.model.Container;
import io.fabric8.kubernetes.api.model.EnvVar;
import io.fabric8.kubernetes.api.model.Service;
import io.fabric8.kubernetes.api.model.apps.StatefulSet;
import io.fabric8.kubernetes.api.model.batch.v1.Job;
import io.fabric8.kubernetes.api.model.policy.v1.PodDisruptionBudget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Renders the chart with Helm, and holds the result to Kubernetes' types and to the server's own configuration. */
@SuppressWarnings("NullAway.Init")
class ChartTest {
    private static final ObjectMapper STRICT_YAML = new YAMLMapper().setAnnotationIntrospector(new NoUnknownFields());

    @TempDir
    Path folder;

    private TrialSecurity security;
    private Path chart;

    @BeforeEach
    void makeCertificates() {
        security = TrialSecurity.create(folder.resolve("trial"), List.of("*.hawser-servers.port.svc"));
    }

    /** Unlike the command, Helm's library leaves hooks out of what it renders, so a copy of the chart has them as plain resources. */
    @BeforeEach
    void copyChart() throws IOException {
        chart = folder.resolve("chart");
        Path original = Path.of("helm/hawser");
        try (Stream<Path> files = Files.walk(original)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Path copy = chart.resolve(original.relativize(file));
                Files.createDirectories(copy.getParent());
                Files.writeString(copy, Files.readString(file).replace("helm.sh/hook:", "hook:"));
            }
        }
    }

    @Test
    void aServerAcceptsTheConfigurationAndIsFoundWhereItListens() throws IOException {
        List<Object> resources = render(secured() + "settings: {threads.store: 3, log.level: debug}");
        ServerConfig config = load(first(resources, ConfigMap.class));
        StatefulSet servers = first(resources, StatefulSet.class);
        Container container =
                servers.getSpec().getTemplate().getSpec().getContainers().get(0);

        assertThat(config.security()).isNotNull();
        assertThat(config.storeThreads()).isEqualTo(3);
        assertThat(config.seeds()).hasSize(3).containsEntry(3, "hawser-2.hawser-servers.port.svc:7400");
        assertThat(servers.getSpec().getServiceName())
                .isEqualTo(first(resources, Service.class).getMetadata().getName())
                .isEqualTo("hawser-servers");
        assertThat(container.getPorts())
                .extracting(port -> "0.0.0.0:" + port.getContainerPort())
                .containsExactly(config.listen(), config.monitor());
        assertThat(config.data())
                .startsWithRaw(Path.of(container.getVolumeMounts().get(0).getMountPath()));
    }

    @Test
    void serversStartTogetherAndRestartOneAtATime() throws IOException {
        List<Object> resources = render(secured());
        var servers = first(resources, StatefulSet.class).getSpec();
        Container container = servers.getTemplate().getSpec().getContainers().get(0);

        assertThat(servers.getPodManagementPolicy()).isEqualTo("Parallel");
        assertThat(servers.getUpdateStrategy().getType())
                .as("Kubernetes itself stops no pod")
                .isEqualTo("OnDelete");
        assertThat(first(resources, Service.class).getSpec().getPublishNotReadyAddresses())
                .isTrue();
        assertThat(container.getReadinessProbe().getHttpGet().getPath()).isEqualTo("/serving?paths=whole");
        assertThat(container.getLivenessProbe().getHttpGet().getPath()).isEqualTo("/health");
        var budget = first(resources, PodDisruptionBudget.class).getSpec();
        assertThat(budget.getMaxUnavailable().getIntVal()).isEqualTo(1);
        assertThat(budget.getUnhealthyPodEvictionPolicy()).isEqualTo("IfHealthyBudget");
        assertThat(servers.getTemplate().getMetadata().getLabels())
                .containsAllEntriesOf(budget.getSelector().getMatchLabels());
    }

    @Test
    void stoppedPodsRunNoServerAndAreNotRestartedForThat() throws IOException {
        var servers =
                first(render(secured() + "stopped: true"), StatefulSet.class).getSpec();
        Container container = servers.getTemplate().getSpec().getContainers().get(0);

        assertThat(container.getCommand()).doesNotContain("/etc/hawser/config/start");
        assertThat(container.getEnv()).anyMatch(variable -> variable.getName().equals("HAWSER_STOPPED"));
        assertThat(container.getStartupProbe()).isNull();
        assertThat(container.getLivenessProbe()).isNull();
        assertThat(container.getReadinessProbe()).isNotNull();
    }

    @Test
    void nestedSettingsAreTakenAndWrongValuesRefused() throws IOException {
        String nested =
                "settings: {threads: {store: 3}, security: {roles: {Port Operators: ['admin:*'], a.b: ['read:*']}}}";
        ServerConfig config = load(first(render(secured() + nested), ConfigMap.class));

        assertThat(config.storeThreads()).isEqualTo(3);
        assertThat(Objects.requireNonNull(config.security()).roles().grants())
                .containsOnlyKeys("Port Operators", "a.b");
        assertThatThrownBy(() -> render(secured() + "heapMiB: 4g")).hasMessageContaining("heapMiB");
    }

    @Test
    void theHeapAndTheCoresChangeWithThePodAndNotBeforeIt() throws IOException {
        List<Object> larger = render(secured() + "heapMiB: 8192\ncpu: 2500m");
        var pod = first(larger, StatefulSet.class).getSpec().getTemplate().getSpec();

        assertThat(first(larger, ConfigMap.class)).isEqualTo(first(render(secured()), ConfigMap.class));
        assertThat(pod.getContainers().get(0).getEnv())
                .extracting(EnvVar::getValue)
                .contains("8192m", "-XX:ActiveProcessorCount=3 ");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "|14336m",
                "storage: {size: 1Ti}|32768m",
                "storage: {size: 30G}|22466m",
                "heapMiB: 16384|2048m",
                "settings: {history: {size: 1g}}|"
            })
    void theHistoryFitsIntoTheVolumeAndTheServerLearnsItsZone(@Nullable String values, @Nullable String size)
            throws IOException {
        List<Object> resources = render(secured() + Objects.toString(values, ""));
        List<EnvVar> variables = first(resources, StatefulSet.class)
                .getSpec()
                .getTemplate()
                .getSpec()
                .getContainers()
                .get(0)
                .getEnv();

        assertThat(variables)
                .filteredOn("name", "POD_HISTORY")
                .map(EnvVar::getValue)
                .isEqualTo(Stream.ofNullable(size).toList());
        assertThat(variables)
                .filteredOn("name", "POD_ZONE")
                .map(zone -> zone.getValueFrom().getFieldRef().getFieldPath())
                .containsExactly("metadata.labels['topology.kubernetes.io/zone']");
        assertThat(first(resources, ConfigMap.class).getData().get("start"))
                .contains("history.size=$POD_HISTORY", "zone=$POD_ZONE");
    }

    @Test
    void aChangedSettingRestartsThePods() throws IOException {
        assertThat(podAnnotations(secured() + "settings: {log.level: debug}")).isNotEqualTo(podAnnotations(secured()));
    }

    @Test
    void securityIsOnUnlessItIsSwitchedOff() throws IOException {
        assertThatThrownBy(() -> render("")).hasMessageContaining("Set either security.tokenKeys");
        assertThatThrownBy(() -> render("security: {jwksUrl: 'https://login.example/keys'}"))
                .hasMessageContaining("Set security.tokenAudience");
        assertThatThrownBy(() -> render(secured().replace("tokenAudience: port,", "")))
                .hasMessageContaining("Set security.tokenAudience");
        assertThatThrownBy(() -> render(
                        "security: {jwksUrl: 'https://login.example/keys', tokenAudience: port, tokenIssuer: id}"))
                .hasMessageContaining("Set security.tlsSecret");

        assertThat(load(first(render("security: {enabled: false}"), ConfigMap.class))
                        .security())
                .isNull();
    }

    @Test
    void theIssuerMustBeNamedOnce() throws IOException {
        String provider = "security: {tlsSecret: tls, jwksUrl: 'https://login.example/keys', tokenAudience: port%s}";

        for (String values : List.of(
                provider.formatted(""),
                provider.formatted(", tokenIssuer: none"),
                secured().replace("tokenIssuer: none,", ""))) {
            assertThatThrownBy(() -> render(values)).hasMessageContaining("Set security.tokenIssuer");
        }
        assertThatThrownBy(() -> render(secured() + "settings: {security: {token-issuer: id}}"))
                .hasMessageContaining("Move security.token-issuer");
        ServerConfig config = load(first(render(provider.formatted(", tokenIssuer: id")), ConfigMap.class));
        assertThat(Objects.requireNonNull(config.security()).tokenIssuer()).isEqualTo("id");
    }

    /** This renders as 'helm template' and an installation do. A rollback takes what its revision has rendered. */
    @Test
    void everyChangeToThePodsIsCheckedAndGetsARolloutJobOfItsOwn() throws IOException {
        List<Object> resources = render(secured());
        Job check = job(resources, "hawser-check");
        String checksum = first(resources, StatefulSet.class)
                .getMetadata()
                .getAnnotations()
                .get("checksum/pods");

        assertThat(check.getMetadata().getAnnotations())
                .as("a failed hook would leave a rollback pending")
                .containsEntry("hook", "pre-upgrade");
        assertThat(check.getSpec()
                        .getTemplate()
                        .getSpec()
                        .getContainers()
                        .get(0)
                        .getCommand())
                .containsExactly("hawser", "check-rollout", "port", "hawser", "--checksum", checksum);
        assertThat(job(render(secured() + "heapMiB: 4096"), "hawser-rollout")
                        .getMetadata()
                        .getName())
                .isNotEqualTo(job(resources, "hawser-rollout").getMetadata().getName());
    }

    private static Job job(List<Object> resources, String prefix) {
        return resources.stream()
                .filter(Job.class::isInstance)
                .map(Job.class::cast)
                .filter(job -> job.getMetadata().getName().startsWith(prefix))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void everyOptionalValueLandsInAFieldThatKubernetesKnows() throws IOException {
        List<Object> resources = render("""
                servers: 5
                heapMiB: 16384
                storage: {className: ssd}
                security: {tlsSecret: tls, jwksUrl: 'https://login.example/keys', tokenAudience: port, tokenIssuer: id}
                nodeSelector: {disk: ssd}
                tolerations: [{key: dedicated, operator: Exists}]
                podAnnotations: {team: port}
                priorityClassName: high
                userId: 0
                extraVolumes: [{name: trust, secret: {secretName: trust}}]
                extraVolumeMounts: [{name: trust, mountPath: /trust}]
                """);

        var pod = first(resources, StatefulSet.class).getSpec().getTemplate().getSpec();
        assertThat(pod.getSecurityContext().getRunAsUser()).isNull();
        assertThat(pod.getTolerations()).hasSize(1);
        assertThat(pod.getContainers().get(0).getResources().getLimits().get("memory"))
                .hasToString("20480Mi");
    }

    private String secured() throws IOException {
        return "security: {tlsSecret: tls, tokenAudience: port, tokenIssuer: none, tokenKeys: '"
                + Files.readString(security.tokenKeys()) + "'}\n";
    }

    private Map<String, String> podAnnotations(String values) throws IOException {
        return first(render(values), StatefulSet.class)
                .getSpec()
                .getTemplate()
                .getMetadata()
                .getAnnotations();
    }

    private List<Object> render(String values) throws IOException {
        TemplateCommand command = new Helm(chart)
                .template()
                .withName("hawser")
                .withNamespace("port")
                .withValuesFile(Files.writeString(folder.resolve("values.yaml"), values))
                .set("image.repository", "registry.example/hawser");
        List<Object> resources = new ArrayList<>();
        for (JsonNode document : STRICT_YAML
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(command.call())
                .readAll()) {
            Class<?> type = switch (document.path("kind").asText()) {
                case "ConfigMap" -> ConfigMap.class;
                case "Service" -> Service.class;
                case "StatefulSet" -> StatefulSet.class;
                case "PodDisruptionBudget" -> PodDisruptionBudget.class;
                case "Job" -> Job.class;
                default -> JsonNode.class;
            };
            resources.add(STRICT_YAML.treeToValue(document, type));
        }
        return resources;
    }

    /** Lays the files out as the pod's volumes do. */
    private ServerConfig load(ConfigMap files) throws IOException {
        Path config = Files.createDirectories(folder.resolve("config"));
        for (Map.Entry<String, String> file : files.getData().entrySet()) {
            Files.writeString(config.resolve(file.getKey()), file.getValue());
        }
        Path tls = Files.createDirectories(folder.resolve("tls"));
        Files.copy(security.authority(), tls.resolve("ca.crt"));
        Files.copy(security.folder().resolve("server.pem"), tls.resolve("tls.crt"));
        Files.copy(security.folder().resolve("server.key"), tls.resolve("tls.key"));
        return ServerConfig.load(
                config.resolve("hawser.toml"), Map.of("id", "1", "advertise", "hawser-0.hawser-servers.port.svc:7400"));
    }

    private static <T> T first(List<Object> resources, Class<T> type) {
        return resources.stream()
                .filter(type::isInstance)
                .map(type::cast)
                .findFirst()
                .orElseThrow();
    }

    /** The model's classes would otherwise keep a misspelt field without a word. */
    private static final class NoUnknownFields extends JacksonAnnotationIntrospector {
        private static final long serialVersionUID = 1;

        @Override
        public Boolean hasAnySetter(Annotated member) {
            return false;
        }
    }
}
