/** The checks that every run must pass. They look only at what the public API shows. */
@NullMarked
package dev.hawser.bench.check;

import org.jspecify.annotations.NullMarked;
