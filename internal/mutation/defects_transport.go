package main

var transportDefects = []defect{
	{"older connection replaces a newer one", "transport/lane.go", "if !isLatest {", "if false {"},
	{"dial order decides between connections", "transport/lane.go", "start.boot != 0 && ", "false && "},
	{"receivers of one lane overlap", "transport/reader.go", "<-previous.readerDone", ""},
	{"both hosts keep their own connection", "transport/lane.go", "(mustGiveWay || ", "(mustGiveWay && false || "},
	{"both hosts give way", "transport/lane.go", "(mustGiveWay || ", "(mustGiveWay || true || "},
	{"acceptor dials back", "transport/lane.go", "l.attachSender(l.receiver)", ""},
	{"acceptor sends to a version 4 dialer", "transport/lane.go", "!c.isVersion4() && ", ""},
	{"acknowledged end is ignored", "transport/signal.go", "c.isEndAcknowledged.Store(true)\n\t\tsignal(c.wake)", "_ = c"},
	{"connection closes before its end is acknowledged", "transport/signal.go", "c.hasReadEnd.Store(true)", "c.hasReadEnd.Store(true)\nc.isEndAcknowledged.Store(true)"},
	{"closing host looks idle", "transport/writer.go", " && !w.lane.peer.transport.isClosing() {", " {"},
	{"idle connection stays", "transport/peer.go", "isIdle && !c.lane.isPermanent()", "isIdle && false"},
	{"group peer's connection is closed when idle", "transport/peer.go", "isIdle && !c.lane.isPermanent()", "isIdle"},
	{"Release closes a group peer", "transport/peer.go", "p != nil && !p.isGroupPeer", "p != nil"},
	{"every host gets probes", "transport/dial.go", "if t.isGroupPeer(d.peer) {", "if true {"},
	{"dials have no backoff", "transport/dial_loop.go", "d.failureCount++", ""},
	{"route checks have no backoff", "transport/dial_loop.go", "d.checkedAt.Add(d.checkDelay)", "d.checkedAt"},
	{"slow peer loses its connection", "transport/dial_loop.go", "l.sender == previous && isPreviousSilent", "l.sender == previous && (isPreviousSilent || true)"},
	{"relay is never left", "transport/dial_loop.go", "d.directSuccessCount >= stableProbeCount", "false"},
	{"each redial of a dead peer asks a relay", "transport/relays.go", "p.dials.refusalCheckedAt = time.Now()", ""},
	{"relay dials a suspected target", "transport/relays.go", "p.isGroupPeer && !p.isSuspected()", "p.isGroupPeer"},
	{"silent connection stays", "transport/connection.go", "c.cancel(errSilent)", ""},
	{"blocked Deliver counts as silence", "transport/connection.go", "c.readBytesAtTick || c.isDelivering.Load()", "c.readBytesAtTick"},
	{"keepalives take their own packets", "transport/writer.go", "w.hasKeepaliveSinceTick.Store(true)", ""},
	{"keepalive answers a keepalive", "transport/reader.go", "c.reportedBytes.Store(c.socket.readBytes.Load())", ""},
	{"sender learns of no progress", "transport/reader.go", "c.requestKeepalive(keepaliveProgress)", ""},
}

var healthDefects = []defect{
	{"progress is ignored", "health/suspicion.go", "if l.silentSince == 0 || l.isSuspected && ", "if true || l.isSuspected && "},
	{"any progress ends a suspicion", "health/suspicion.go", "l.progressSince = now", ""},
	{"progress ends the wait of a call", "health/suspicion.go", "if m.isAwaited(l) {\n\t\tl.awaitedAt = now\n\t}\n", ""},
	{"one working direction is progress", "health/suspicion.go", "convertToMicroseconds(l.unansweredSince)", "convertToMicroseconds(l.silentSince)"},
	{"peer that has received nothing makes progress", "health/suspicion.go", "timing.Echo != 0 && ", ""},
	{"overdue answer ends a suspicion", "health/suspicion.go", "if l.isSuspected && now-time.Duration(echo)", "if false && now-time.Duration(echo)"},
	{"suspicion ignores the round trip", "health/suspicion.go", "*2/3 + 2*l.roundTrip", " * 2 / 3"},
}
