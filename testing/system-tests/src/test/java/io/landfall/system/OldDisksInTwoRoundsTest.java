package io.landfall.system;

@TwoRounds
class OldDisksInTwoRoundsTest extends OldDisksTest {}
