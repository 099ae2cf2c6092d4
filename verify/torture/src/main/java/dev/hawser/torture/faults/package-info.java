/** What is done to a local cluster and its clients. Only signals, files and sockets are used, never a server's help. */
@NullMarked
package dev.hawser.torture.faults;

import org.jspecify.annotations.NullMarked;
