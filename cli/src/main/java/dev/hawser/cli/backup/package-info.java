/** Takes one consistent cut of a cluster into a file, and fills a new cluster from it. Both work as ordinary clients. */
@NullMarked
package dev.hawser.cli.backup;

import org.jspecify.annotations.NullMarked;
