package dev.hawser.audit.fault;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatusFieldsTest {
    private static final String STATUS = """
            {"settled": false, "groups": [{"group": 1, "wanted": [1], "replicas": [{"server": 1}]}]}
            """;

    @ParameterizedTest
    @ValueSource(strings = {"settled", "groups", "group", "wanted", "replicas", "server"})
    void aRenamedFieldIsNoticed(String field) {
        assertThat(StatusFields.missingFrom(STATUS)).isEmpty();
        assertThat(StatusFields.missingFrom(STATUS.replace('"' + field + '"', "\"renamed\"")))
                .singleElement()
                .asString()
                .endsWith(field);
    }
}
