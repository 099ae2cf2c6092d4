/** What a run is to do, in a form that every process of it can be handed. */
@NullMarked
package dev.hawser.bench.plan;

import org.jspecify.annotations.NullMarked;
