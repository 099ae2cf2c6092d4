package dev.hawser.cli.transfer;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;

/** Reads JSON that has gone through the text format of PostgreSQL's COPY, which doubles each backslash and escapes white space. */
final class CopiedJson extends Reader {
    private final Reader in;
    private boolean isEscaped;

    CopiedJson(Reader in) {
        this.in = in;
    }

    /** Returns the same JSON without pairs of backslashes, so that it cannot be taken for what COPY has written. */
    static String withOneReading(String json) {
        return json.replace("\\\\", "\\u005c");
    }

    /** Refuses a file that is JSON both as it stands and as COPY would have written it, with other texts. */
    static void requireOneReading(TextFile file) throws IOException {
        long line = firstLineIfAllBackslashesArePairs(file);
        if (line == 0) {
            return;
        }
        try (JsonParser parser = JsonLines.JSON.createParser(new CopiedJson(file.open()))) {
            while (parser.nextToken() != null) {
                parser.finishToken();
            }
        } catch (JsonProcessingException notOfCopy) {
            return;
        }
        throw file.badLine(
                line,
                "two backslashes may be one in the text, or be doubled by PostgreSQL's COPY. Give --escapes none or --escapes backslash");
    }

    /** Returns 0 if there is none, or one stands alone, or a line is no whole row. */
    private static long firstLineIfAllBackslashesArePairs(TextFile file) throws IOException {
        long first = 0;
        try (BufferedReader lines = file.open()) {
            long number = 1;
            for (String line = lines.readLine(); line != null; line = lines.readLine(), number++) {
                boolean isRow = line.isEmpty() || line.endsWith("}") || line.endsWith("]");
                if (!isRow || line.replace("\\\\", "").indexOf('\\') >= 0) {
                    return 0;
                } else if (first == 0 && line.indexOf('\\') >= 0) {
                    first = number;
                }
            }
        }
        return first;
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
        int end = offset;
        while (end == offset && length > 0) {
            int count = in.read(buffer, offset, length);
            if (count < 0) {
                return count;
            }
            for (int i = offset; i < offset + count; i++) {
                char next = buffer[i];
                if (isEscaped) {
                    // Any other escape is not COPY's, and becomes a character that JSON refuses.
                    buffer[end++] = next == '\\' ? next : "nrt".indexOf(next) >= 0 ? '\t' : '\1';
                } else if (next != '\\') {
                    buffer[end++] = next;
                }
                isEscaped = !isEscaped && next == '\\';
            }
        }
        return end - offset;
    }

    @Override
    public void close() throws IOException {
        in.close();
    }
}
