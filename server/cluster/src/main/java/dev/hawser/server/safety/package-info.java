/**
 * The rules that turn what several groups have said into one outcome. Leaders and gateways use the same ones, which is why they
 * cannot disagree. Like every package named {@code safety}, it has no clock and no tunable.
 */
@NullMarked
package dev.hawser.server.safety;

import org.jspecify.annotations.NullMarked;
