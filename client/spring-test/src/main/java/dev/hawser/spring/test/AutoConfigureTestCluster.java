package dev.hawser.spring.test;

import dev.hawser.spring.HawserAutoConfiguration;
import dev.hawser.testkit.TestCluster;
import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Inherited;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.springframework.boot.autoconfigure.ImportAutoConfiguration;

/**
 * Starts a {@link TestCluster} with the test's application context, and connects the application to it, whatever addresses
 * and credentials its properties name. The cluster is a bean, so a test can inject it to crash servers or to connect as
 * another process. Tests that share a context share the cluster and its data. It also works in a slice such as {@code
 * WebMvcTest}.
 */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@Documented
@Inherited
@ImportAutoConfiguration(HawserAutoConfiguration.class)
public @interface AutoConfigureTestCluster {
    /** How many servers to start. With three, the cluster survives the crash of one. */
    int servers() default 1;

    // Off by default, as most tests are not about rights. It lets a test try tokens and TLS; what it adds to a test's
    // time was not measured (journal/runs/0.2.0/cost-of-tls.md has the cost under load). Turn it on to test what a
    // token may do.
    /** Whether the cluster demands TLS and tokens. The application's connection gets all rights. */
    boolean secured() default false;
}
