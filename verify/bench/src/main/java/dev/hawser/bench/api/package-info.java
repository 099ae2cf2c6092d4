/** Times each call of the library and of the command line, on few objects and on many. */
@NullMarked
package dev.hawser.bench.api;

import org.jspecify.annotations.NullMarked;
