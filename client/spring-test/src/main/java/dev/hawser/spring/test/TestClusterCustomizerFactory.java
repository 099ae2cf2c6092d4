package dev.hawser.spring.test;

import dev.hawser.launch.ClusterPlan;
import dev.hawser.spring.HawserConnectionDetails;
import dev.hawser.testkit.TestCluster;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.support.BeanDefinitionRegistry;
import org.springframework.beans.factory.support.RootBeanDefinition;
import org.springframework.boot.logging.LogLevel;
import org.springframework.boot.logging.LoggingSystem;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.test.context.ContextConfigurationAttributes;
import org.springframework.test.context.ContextCustomizer;
import org.springframework.test.context.ContextCustomizerFactory;
import org.springframework.test.context.MergedContextConfiguration;
import org.springframework.test.context.TestContextAnnotationUtils;

/** Carries out {@link AutoConfigureTestCluster}. Spring finds it through {@code spring.factories}. */
final class TestClusterCustomizerFactory implements ContextCustomizerFactory {
    private static final String CLUSTER_BEAN = "hawserTestCluster";
    private static final String RAFT_LOGGER = "io.microraft";

    @Override
    public @Nullable ContextCustomizer createContextCustomizer(
            Class<?> testClass, List<ContextConfigurationAttributes> attributes) {
        var wanted = TestContextAnnotationUtils.findMergedAnnotation(testClass, AutoConfigureTestCluster.class);
        return wanted == null ? null : new Customizer(wanted.servers(), wanted.secured());
    }

    /** Spring lets tests share a context only if their customizers are equal. */
    private record Customizer(int servers, boolean secured) implements ContextCustomizer {
        @Override
        public void customizeContext(ConfigurableApplicationContext context, MergedContextConfiguration configuration) {
            quietenRaft(context);
            var cluster = new RootBeanDefinition(TestCluster.class, this::startCluster);
            cluster.setDestroyMethodName("close");
            var details = new RootBeanDefinition(
                    HawserConnectionDetails.class, () -> context.getBean(CLUSTER_BEAN, TestCluster.class)::builder);
            // So the connection is closed before the cluster.
            details.setDependsOn(CLUSTER_BEAN);

            var registry = (BeanDefinitionRegistry) context.getBeanFactory();
            registry.registerBeanDefinition(CLUSTER_BEAN, cluster);
            registry.registerBeanDefinition("hawserTestClusterConnectionDetails", details);
        }

        /** MicroRaft logs hundreds of lines for the elections of one start, which would bury the application's own. */
        private static void quietenRaft(ConfigurableApplicationContext context) {
            if (!context.getEnvironment().containsProperty("logging.level." + RAFT_LOGGER)) {
                LoggingSystem.get(Customizer.class.getClassLoader()).setLogLevel(RAFT_LOGGER, LogLevel.ERROR);
            }
        }

        private TestCluster startCluster() {
            ClusterPlan plan = ClusterPlan.servers(servers);
            return TestCluster.start(secured ? plan.secured() : plan);
        }
    }
}
