package io.landfall.system;

@TwoRounds
class RollingRestartInTwoRoundsTest extends RollingRestartTest {}
