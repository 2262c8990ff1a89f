package pipeline

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"text/template/parse"
)

// payFunction is added once a template is parsed, so no query can call it.
const payFunction = "__pay__"

// unwrapped names the functions of text/template that take long over long strings, and that cannot be wrapped.
var unwrapped = []string{"eq", "ne", "lt", "le", "gt", "ge", "index"}

// meter rewrites a template so that all its work is paid for. Each loop writes at every iteration, so that Write
// can stop it, and the arguments of methods and of unwrapped functions pass through payFor. The list is inside some loops.
func meter(list *parse.ListNode, loops int) error {
	if list == nil {
		return nil
	}
	for _, node := range list.Nodes {
		var err error
		switch n := node.(type) {
		case *parse.TemplateNode:
			err = errors.New("the template action is not supported in templates")
		case *parse.ActionNode:
			meterPipe(n.Pipe)
		case *parse.IfNode:
			err = meterBranch(&n.BranchNode, loops, loops)
		case *parse.WithNode:
			err = meterBranch(&n.BranchNode, loops, loops)
		case *parse.RangeNode:
			err = meterLoop(n, loops)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func meterLoop(n *parse.RangeNode, loops int) error {
	if loops == maxLoops {
		return fmt.Errorf("a template passes the limit of %d nested loops", maxLoops)
	}
	marks := make([]parse.Node, 1+len(n.List.String())/stepCost)
	for i := range marks {
		marks[i] = &parse.TextNode{NodeType: parse.NodeText}
	}
	n.List.Nodes = append(marks, n.List.Nodes...)
	return meterBranch(&n.BranchNode, loops+1, loops)
}

func meterBranch(n *parse.BranchNode, listLoops, elseLoops int) error {
	meterPipe(n.Pipe)
	return errors.Join(meter(n.List, listLoops), meter(n.ElseList, elseLoops))
}

func meterPipe(pipe *parse.PipeNode) {
	var commands []*parse.CommandNode
	for i, c := range pipe.Cmds {
		for _, arg := range c.Args {
			meterOperand(arg)
		}
		piped := i > 0
		if paysForArguments(c, piped) {
			payForArguments(c)
			if piped {
				commands = append(commands, payCommand(c.Pos))
			}
		}
		commands = append(commands, c)
	}
	pipe.Cmds = commands
}

func meterOperand(node parse.Node) {
	switch n := node.(type) {
	case *parse.PipeNode:
		meterPipe(n)
	case *parse.ChainNode:
		meterOperand(n.Node)
	}
}

// paysForArguments reports whether a command may call a method, or compare two values of any length.
func paysForArguments(c *parse.CommandNode, piped bool) bool {
	function, ok := c.Args[0].(*parse.IdentifierNode)
	if !ok {
		return true
	}
	variables := 0
	if piped {
		variables++
	}
	for _, arg := range c.Args[1:] {
		if !isConstant(arg) {
			variables++
		}
	}
	return variables > 1 && slices.Contains(unwrapped, function.Ident)
}

func payForArguments(c *parse.CommandNode) {
	for i, arg := range c.Args {
		if i > 0 && !isConstant(arg) {
			pay := payCommand(arg.Position(), arg)
			c.Args[i] = &parse.PipeNode{NodeType: parse.NodePipe, Pos: pay.Pos, Cmds: []*parse.CommandNode{pay}}
		}
	}
}

func isConstant(node parse.Node) bool {
	return slices.Contains([]parse.NodeType{parse.NodeString, parse.NodeNumber, parse.NodeBool, parse.NodeNil}, node.Type())
}

func payCommand(pos parse.Pos, args ...parse.Node) *parse.CommandNode {
	args = slices.Insert(args, 0, parse.Node(parse.NewIdentifier(payFunction).SetPos(pos)))
	return &parse.CommandNode{NodeType: parse.NodeCommand, Pos: pos, Args: args}
}

// payFor returns its argument. No method of a time makes more than a few times what it is given.
func (f *templates) payFor(v reflect.Value) (reflect.Value, error) {
	inner := v
	if inner.Kind() == reflect.Interface {
		inner = inner.Elem()
	}
	length := 0
	if inner.Kind() == reflect.String || inner.Kind() == reflect.Slice {
		length = inner.Len()
	}
	return v, f.spend(length)
}
