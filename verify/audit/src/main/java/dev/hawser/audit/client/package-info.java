/** The clients: a small port of six shares, the jobs done in it, and those who look on. They judge nothing. */
@NullMarked
package dev.hawser.audit.client;

import org.jspecify.annotations.NullMarked;
