package dev.hawser.cli.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.ZonedDateTime;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeOptionTest {
    private static final ZonedDateTime NOW = ZonedDateTime.parse("2027-01-08T15:00+01:00[Europe/Berlin]");

    @ParameterizedTest
    @CsvSource({
        "14:05, 2027-01-08T13:05:00Z",
        "9:05:30.25, 2027-01-08T08:05:30.250Z",
        "2:05 PM, 2027-01-08T13:05:00Z",
        "12:05am, 2027-01-07T23:05:00Z",
        "yesterday 16:00, 2027-01-07T15:00:00Z",
        "2026-07-01 14:05, 2026-07-01T12:05:00Z",
        "2027-01-08, 2027-01-07T23:00:00Z",
        "2027-01-08T13:05:30.123456Z, 2027-01-08T13:05:30.123456Z",
        "2027-01-08 08:05:30 -0500, 2027-01-08T13:05:30Z",
        "13:05 UTC, 2027-01-08T13:05:00Z",
        "10m, 2027-01-08T13:50:00Z",
        "-90s, 2027-01-08T13:58:30Z",
        "1h30m ago, 2027-01-08T12:30:00Z",
        "1.5 hours ago, 2027-01-08T12:30:00Z",
        "now, 2027-01-08T14:00:00Z"
    })
    void timesAreReadAsPeopleTypeThem(String text, Instant meant) {
        assertThat(TimeOption.parse(text, NOW).timeOfDay()).isEqualTo(meant);
    }

    @ParameterizedTest
    @CsvSource({
        "15:01, in the future",
        "2026-10-25 02:30, Add the offset",
        "01/02/2027, is no time",
        "2026-02-30, is no time",
        "25:00, is no time",
        "3 months ago, is no time",
        "1405, is no time",
        "'', is no time"
    })
    void whatIsUnclearIsRefused(String text, String why) {
        assertThatThrownBy(() -> TimeOption.parse(text, NOW)).hasMessageContaining(why);
    }
}
