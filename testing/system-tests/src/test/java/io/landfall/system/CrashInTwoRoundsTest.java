package io.landfall.system;

@TwoRounds
class CrashInTwoRoundsTest extends CrashTest {}
