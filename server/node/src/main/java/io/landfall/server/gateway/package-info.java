/// Asks a group's leader until it answers ([Gateway]), and measures how long calls queue ([CongestionMeter]).
package io.landfall.server.gateway;
