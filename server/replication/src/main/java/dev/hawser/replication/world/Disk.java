package dev.hawser.replication.world;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A server's data folder: flat, named files.
 *
 * <p>The methods block, so they are called only while a server starts and on loops that exist to do disk work. The one exception is
 * a batch whose history does not fit into the heap. A crash may lose, or keep any part of, whatever was not synced.
 */
public interface Disk {
    /** Returns the names of all files, sorted. */
    List<String> list() throws IOException;

    /** Opens a file, and creates it if it is missing. */
    File open(String name) throws IOException;

    /** Returns when a file was created, which a rename leaves as it is and a copy does not, or 0 if that is not known. */
    default long birthMillis(String name) throws IOException {
        return 0;
    }

    /** Returns how much more can be written, or the highest number if that is not known. */
    default long freeBytes() {
        return Long.MAX_VALUE;
    }

    /** Replaces {@code to} in one step. */
    void rename(String from, String to) throws IOException;

    /** Deletes a file if it exists. Whoever has it open can still read it. */
    void delete(String name) throws IOException;

    /** Makes the creations, renames and deletions so far durable. */
    void syncFolder() throws IOException;

    /** An open file. */
    interface File extends Closeable {
        long size() throws IOException;

        /** Fills the buffer, or throws {@code EOFException}. */
        void read(long position, ByteBuffer into) throws IOException;

        /** Writes all of the buffer, growing the file if need be. */
        void write(long position, ByteBuffer from) throws IOException;

        void truncate(long size) throws IOException;

        /** Makes the writes so far, and the size, durable. */
        void sync() throws IOException;
    }
}
