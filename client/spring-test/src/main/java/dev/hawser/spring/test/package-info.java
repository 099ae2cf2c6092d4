/** Gives a Spring Boot test a cluster. Start at {@link dev.hawser.spring.test.AutoConfigureTestCluster}. */
@NullMarked
package dev.hawser.spring.test;

import org.jspecify.annotations.NullMarked;
