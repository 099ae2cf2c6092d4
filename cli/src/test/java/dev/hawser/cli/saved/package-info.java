/**
 * Data folders and backups that earlier builds wrote, in {@code src/test/saved}, and the programs that save them. Those programs are
 * compiled against the build whose data they save, so they keep to the public API and the {@code hawser} command.
 */
package dev.hawser.cli.saved;
