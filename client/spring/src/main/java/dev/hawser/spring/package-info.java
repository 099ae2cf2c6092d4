/** Gives a Spring Boot application a connection to Hawser. Start at {@link dev.hawser.spring.HawserAutoConfiguration}. */
@NullMarked
package dev.hawser.spring;

import org.jspecify.annotations.NullMarked;
