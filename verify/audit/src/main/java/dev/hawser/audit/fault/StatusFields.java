package dev.hawser.audit.fault;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.UncheckedIOException;
import java.util.Set;
import java.util.TreeSet;

/**
 * The fields of a status that the audit goes by, under the names that an operator's scripts use. The rig reads a status into the
 * server's own records, which would follow a renamed field without a word.
 */
final class StatusFields {
    private static final ObjectMapper JSON = new ObjectMapper();

    private StatusFields() {}

    /** Returns the fields that the JSON lacks, or has with another type. */
    static Set<String> missingFrom(String json) {
        JsonNode status = parse(json);
        Set<String> missing = new TreeSet<>();
        noteUnless(status.path("settled").isBoolean(), "settled", missing);
        noteUnless(status.path("groups").isArray(), "groups", missing);
        for (JsonNode group : status.path("groups")) {
            noteUnless(group.path("group").isInt(), "groups.group", missing);
            noteUnless(group.path("wanted").path(0).isInt(), "groups.wanted", missing);
            noteUnless(group.path("replicas").isArray(), "groups.replicas", missing);
            for (JsonNode replica : group.path("replicas")) {
                noteUnless(replica.path("server").isInt(), "groups.replicas.server", missing);
            }
        }
        return missing;
    }

    private static void noteUnless(boolean isThere, String field, Set<String> missing) {
        if (!isThere) {
            missing.add(field);
        }
    }

    private static JsonNode parse(String json) {
        try {
            return JSON.readTree(json);
        } catch (JsonProcessingException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
