package example.yard;

public record Container(String number, int weightKg) {}
