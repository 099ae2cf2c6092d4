package example.yard;

import dev.hawser.Identity;

public record Container(@Identity String number, int weightKg) {}
