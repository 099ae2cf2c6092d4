/**
 * What processes did and saw, and how that is kept in files.
 *
 * <p>The workload is <i>list-append</i>: transactions read lists and append values that are unique within their list, so
 * every read names its writers and their order. A read costs as much as its list is long, so a long run should move on
 * to new lists after a few dozen appends.
 */
@NullMarked
package dev.hawser.checker.history;

import org.jspecify.annotations.NullMarked;
