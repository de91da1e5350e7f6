package catalogstate

// A caller checks its request against an answer, for the sake of a precise error. Its command may be applied any time
// later, so the checks that keep the catalog correct are repeated here.

// allowsAction reports whether a may take effect in the current state.
func (s *State) allowsAction(a *Action) bool {
	if !s.rules.hasProtocol5Rules() {
		return true
	}
	switch a.Kind {
	case ActionDecommission:
		return !s.IsCollectingHostReports // the host may have groups that nobody has reported yet
	case ActionDestroy:
		record := s.findRecord(a.Group, 0)
		return record != nil && (record.State != GroupPending || !s.IsCollectingHostReports)
	default:
		return true
	}
}

// allowsEnrollment reports whether the directory that stores the enrolled replica id is still part of the cluster.
func (s *State) allowsEnrollment(enrollment *Enrollment) bool {
	host := s.Hosts[enrollment.Host]
	isExcluded := host.IsDecommissioned || host.LostAt.IsNewerThan(enrollment.JoinedAt)
	return !host.JoinedAt.IsNewerThan(enrollment.JoinedAt) && (!isExcluded || !s.rules.hasProtocol5Rules())
}
