/** One client process: list-append transactions, local views, watchers and changing shares, all recorded. */
@NullMarked
package dev.hawser.torture.workload;

import org.jspecify.annotations.NullMarked;
