/** Shows a server to monitoring systems over HTTP: Prometheus metrics, health and readiness. */
@NullMarked
package dev.hawser.server.host.monitor;

import org.jspecify.annotations.NullMarked;
