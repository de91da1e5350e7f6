package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// Action names a change. It is the last element of the change's path.
type Action string

// The actions.
const (
	ActionTransfer       Action = "transfer"
	ActionStepDown       Action = "step-down"
	ActionAddMember      Action = "add-member"
	ActionAddNonVoter    Action = "add-non-voter"
	ActionRemoveMember   Action = "remove-member"
	ActionReplaceMember  Action = "replace-member"
	ActionSnapshot       Action = "snapshot"
	ActionRebuildReplica Action = "rebuild-replica"
	ActionDeleteGroup    Action = "delete-group"
	ActionSetPeerAddress Action = "set-peer-address"
	ActionDrain          Action = "drain"
	ActionUndrain        Action = "undrain"

	ActionInitCluster       Action = "init-cluster"
	ActionCreateGroup       Action = "create-group"
	ActionDestroyGroup      Action = "destroy-group"
	ActionDeclareHostLost   Action = "declare-host-lost"
	ActionDecommissionHost  Action = "decommission-host"
	ActionVacateHost        Action = "vacate-host"
	ActionRemovePeerAddress Action = "remove-peer-address"
	ActionRebuildCatalog    Action = "rebuild-catalog"
	ActionFinalizeUpgrade   Action = "finalize-upgrade"

	ActionRebuildCatalogReplica Action = "rebuild-catalog-replica"

	ActionManageGroups     Action = "manage-groups"
	ActionPinGroups        Action = "pin-groups"
	ActionSetLeaderZones   Action = "set-leader-zones"
	ActionConfirmRepair    Action = "confirm-repair"
	ActionRecommissionHost Action = "recommission-host"
)

// parametersByAction lists each action's parameters other than "timeout".
var parametersByAction = map[Action][]string{
	ActionTransfer:       {"groups", "host"},
	ActionStepDown:       {"groups"},
	ActionAddMember:      {"groups", "host", "wait"},
	ActionAddNonVoter:    {"groups", "host", "wait"},
	ActionRemoveMember:   {"groups", "host", "wait"},
	ActionReplaceMember:  {"groups", "host", "replacement", "wait"},
	ActionSnapshot:       {"groups"},
	ActionRebuildReplica: {"groups"},
	ActionDeleteGroup:    {"groups", "force"},
	ActionSetPeerAddress: {"host", "address"},
	ActionDrain:          {},
	ActionUndrain:        {},

	ActionInitCluster:       {},
	ActionCreateGroup:       {"group", "voters", "voter_count", "skip_hosts"},
	ActionDestroyGroup:      {"group", "force"},
	ActionDeclareHostLost:   {"host"},
	ActionDecommissionHost:  {"host"},
	ActionVacateHost:        {"host"},
	ActionRemovePeerAddress: {"host"},
	ActionRebuildCatalog:    {"lost", "finalize"},
	ActionFinalizeUpgrade:   {},

	ActionRebuildCatalogReplica: {},

	ActionManageGroups:     {"groups", "voter_count"},
	ActionPinGroups:        {"groups", "voters"},
	ActionSetLeaderZones:   {"groups", "zones"},
	ActionConfirmRepair:    {},
	ActionRecommissionHost: {"host"},
}

const defaultChangeTimeout = time.Minute

// change is a parsed request.
type change struct {
	action            Action
	groups            []termraft.GroupID
	isAllGroups       bool
	group             termraft.GroupID
	placement         termraft.Placement
	leaderZones       []string
	host, replacement termraft.HostID
	lostHosts         []termraft.HostID
	skippedHosts      []termraft.HostID
	address           string
	shouldWait, force bool
	finalizesUpgrade  bool
	timeout           time.Duration
}

func parseChange(request *http.Request, action Action, extraNames ...string) (*change, error) {
	names, isKnown := parametersByAction[action]
	if !isKnown {
		return nil, fmt.Errorf("%w: action %q is unknown", errInvalidRequest, action)
	}
	p := parseParameters(request, slices.Concat(names, extraNames, []string{"timeout"})...)
	c := &change{
		action: action, address: p.getString("address"), shouldWait: p.getBool("wait"), force: p.getBool("force"),
		timeout: p.getTimeout(defaultChangeTimeout), finalizesUpgrade: p.getBool("finalize"),
	}
	if c.groups, c.isAllGroups = p.getGroups(); slices.Contains(names, "groups") && c.groups == nil && !c.isAllGroups {
		p.rejectValue("groups", `"all" or group ids`)
	}
	if c.force && c.isAllGroups {
		p.rejectValue("groups", "group ids, because force is true")
	}
	c.lostHosts, c.skippedHosts = p.getOptionalHosts("lost"), p.getOptionalHosts("skip_hosts")
	if slices.Contains(names, "host") {
		c.host = p.getRequiredHost("host")
	}
	if slices.Contains(names, "group") {
		c.group = p.getRequiredGroup()
	}
	c.placement, c.leaderZones = p.getPlacement(action == ActionCreateGroup), p.getZones()
	if action == ActionReplaceMember {
		if c.replacement = p.getRequiredHost("replacement"); c.replacement == c.host {
			p.rejectValue("replacement", "another id than that of parameter host")
		}
	}
	return c, p.err
}

func (h *handler) newChangeHandler(action Action) handlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		result, err := h.runRequest(request, action)
		if err != nil {
			return err
		}
		writeJSON(writer, result.getStatusCode(), result)
		return nil
	}
}

func (r *ChangeResult) getStatusCode() int {
	if len(r.Failures) > 0 {
		return http.StatusConflict
	}
	return http.StatusOK
}

// runRequest parses, runs and logs a change.
func (h *handler) runRequest(request *http.Request, action Action, extraNames ...string) (*ChangeResult, error) {
	c, err := parseChange(request, action, extraNames...)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(request.Context(), c.timeout)
	defer cancel()
	result := &ChangeResult{HostID: h.host.ID(), Action: action, Succeeded: []termraft.GroupID{}, Failures: []Failure{}}
	err = h.runChange(ctx, c, result)
	h.models.expireModel()
	if err == nil && len(result.Failures) > 0 {
		h.logChange(request, action, errors.New(result.Failures[0].Error))
	} else {
		h.logChange(request, action, err)
	}
	return result, err
}

func (h *handler) runChange(ctx context.Context, c *change, result *ChangeResult) error {
	if clusterCalls[c.action] != nil {
		return h.changeCluster(ctx, c)
	}
	switch c.action {
	case ActionSetPeerAddress:
		if err := h.host.SetPeerAddress(c.host, c.address); err != nil {
			return fmt.Errorf("%w: %w", errInvalidRequest, err)
		}
	case ActionDrain:
		return h.drainHost(ctx)
	case ActionUndrain:
		return h.undrainHost(ctx)
	case ActionManageGroups, ActionPinGroups, ActionSetLeaderZones:
		return h.placeGroups(ctx, c, result)
	default:
		return h.changeGroups(ctx, c, result)
	}
	return nil
}

func (h *handler) undrainHost(ctx context.Context) error {
	h.host.Undrain()
	return waitUntil(ctx, time.Millisecond, func() bool { return !h.host.Stats().Draining })
}

func waitUntil(ctx context.Context, interval time.Duration, isDone func() bool) error {
	for !isDone() {
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
