package dev.hawser.cli.transfer;

import java.io.IOException;
import java.io.Reader;

/** Leaves out the byte-order marks at the starts of lines, which are those of files that were joined. */
final class JoinedText extends Reader {
    private final Reader in;
    private char previous;

    JoinedText(Reader in) {
        this.in = in;
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
        int count = in.read(buffer, offset, length);
        int kept = 0;
        for (int i = 0; i < count; i++) {
            char next = buffer[offset + i];
            if (next != '\uFEFF' || (previous != '\n' && previous != '\r')) {
                buffer[offset + kept++] = next;
            }
            previous = next;
        }
        return count <= 0 ? count : kept > 0 ? kept : read(buffer, offset, length);
    }

    @Override
    public void close() throws IOException {
        in.close();
    }
}
