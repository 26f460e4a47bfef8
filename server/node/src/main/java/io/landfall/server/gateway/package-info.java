/// Lets a call start once the node has credits for it ([Door]), and asks a group's leader until it answers ([Gateway]).
package io.landfall.server.gateway;
