package main

var backupDefects = []defect{
	{"backup takes a log that half of the voters confirm", "backup/source.go", "2*voteCount > len(voters)", "2*voteCount >= len(voters)"},
	{"backup counts the vote of a newer log", "backup/source.go", " && !r.Last.IsNewerThan(candidate.Last)", ""},
	{"backup ignores the outgoing voters", "backup/source.go", "!membership.IsJoint() ||", "true ||"},
	{"backup counts another lineage", "backup/source.go", "r.Membership.Lineage == candidate.Membership.Lineage &&", ""},
	{"backup may lack a listed group", "storage/backup_list.go", "if len(r.unreadGroups) == 0 {", "if true {"},
	{"backup stream accepts a chunk after a gap", "pull/reader.go", "m.count == r.receivedCount", "m.count >= r.receivedCount"},
	{"restored state needs no hash verdict", "divergence/detector.go", "isUnconfirmed: true", "isUnconfirmed: false"},
}
